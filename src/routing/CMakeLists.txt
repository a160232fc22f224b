hulmesh_add_module(routing DEPENDS hulmesh_protocol Threads::Threads)
