hulmesh_add_module(workload DEPENDS hulmesh_io hulmesh_numeric hulmesh_routing hulmesh_transport
                                    Threads::Threads)
