hulmesh_add_module(exchange DEPENDS hulmesh_dataplane_api hulmesh_registry hulmesh_routing
                   TEST_DEPENDS hulmesh_shard)
