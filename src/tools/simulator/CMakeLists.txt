hulmesh_add_module(simulator PARALLEL_TESTS DEPENDS hulmesh_client_protocol hulmesh_node
                       hulmesh_workload)
