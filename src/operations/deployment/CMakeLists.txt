pkg_check_modules(SODIUM REQUIRED IMPORTED_TARGET GLOBAL libsodium)
pkg_check_modules(OPENSSL REQUIRED IMPORTED_TARGET GLOBAL openssl)
hulmesh_add_module(deployment DEPENDS hulmesh_io hulmesh_protocol PkgConfig::SODIUM PkgConfig::OPENSSL)
