hulmesh_add_module(relay DEPENDS hulmesh_codec hulmesh_dataplane_api hulmesh_numeric hulmesh_routing
                                 hulmesh_transport)
