hulmesh_add_module(io DEPENDS hulmesh_topology)
