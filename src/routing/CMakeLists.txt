find_package(hwy REQUIRED)
hulmesh_add_module(routing DEPENDS hulmesh_topology hwy::hwy Threads::Threads)
