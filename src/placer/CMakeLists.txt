pkg_check_modules(HIGHWAY REQUIRED IMPORTED_TARGET libhwy)
hulmesh_add_module(placer DEPENDS hulmesh_importer hulmesh_workload PkgConfig::HIGHWAY)
# GCC vectorizes the loops over machines and experts only at -O3.
target_compile_options(hulmesh_placer PRIVATE $<$<CONFIG:Release>:-O3>)
