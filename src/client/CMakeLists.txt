hulmesh_add_module(client DEPENDS hulmesh_protocol hulmesh_numeric hulmesh_io Threads::Threads)
