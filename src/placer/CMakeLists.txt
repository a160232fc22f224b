hulmesh_add_module(placer DEPENDS hulmesh_importer hulmesh_workload)
# GCC vectorizes the loops over machines and experts only at -O3.
target_compile_options(hulmesh_placer PRIVATE $<$<CONFIG:Release>:-O3>)
