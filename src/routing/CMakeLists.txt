hulmesh_add_module(routing DEPENDS hulmesh_codec hulmesh_numeric hulmesh_protocol Threads::Threads)
# At -O2, GCC 12 vectorizes no loop over all links.
target_compile_options(hulmesh_routing PRIVATE $<$<CONFIG:Release>:-O3>)
