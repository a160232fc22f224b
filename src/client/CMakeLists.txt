hulmesh_add_module(client DEPENDS hulmesh_protocol hulmesh_numeric $<TARGET_NAME_IF_EXISTS:hulmesh_io> Threads::Threads)
