hulmesh_add_module(cluster DEPENDS hulmesh_io)
