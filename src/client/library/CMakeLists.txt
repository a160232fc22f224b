hulmesh_add_module(client DEPENDS hulmesh_client_protocol hulmesh_io Threads::Threads)
