pkg_check_modules(XXHASH REQUIRED IMPORTED_TARGET GLOBAL libxxhash)
pkg_check_modules(HIGHWAY REQUIRED IMPORTED_TARGET GLOBAL libhwy)
hulmesh_add_module(base DEPENDS fmt::fmt PkgConfig::HIGHWAY PkgConfig::XXHASH Threads::Threads)
