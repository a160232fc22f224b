find_package(spdlog REQUIRED)
hulmesh_add_module(link DEPENDS hulmesh_deployment hulmesh_node spdlog::spdlog Threads::Threads)
