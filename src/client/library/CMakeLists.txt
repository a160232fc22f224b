hulmesh_add_module(client DEPENDS hulmesh_client_protocol hulmesh_dataplane_api hulmesh_io
                                  Threads::Threads)
