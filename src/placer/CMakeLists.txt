pkg_check_modules(HIGHWAY REQUIRED IMPORTED_TARGET libhwy)
hulmesh_add_module(placer DEPENDS hulmesh_importer hulmesh_workload PkgConfig::HIGHWAY)
