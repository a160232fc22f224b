find_package(hwy REQUIRED)
hulmesh_add_module(routing DEPENDS hulmesh_protocol hwy::hwy Threads::Threads)
