pkg_check_modules(XXHASH REQUIRED IMPORTED_TARGET GLOBAL libxxhash)
hulmesh_add_module(base DEPENDS fmt::fmt PkgConfig::XXHASH Threads::Threads)
