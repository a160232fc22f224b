pkg_check_modules(HIGHWAY REQUIRED IMPORTED_TARGET GLOBAL libhwy)
hulmesh_add_module(numeric DEPENDS hulmesh_base PkgConfig::HIGHWAY)
