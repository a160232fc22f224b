find_package(spdlog REQUIRED)
pkg_check_modules(SODIUM REQUIRED IMPORTED_TARGET GLOBAL libsodium)
pkg_check_modules(HTTPLIB REQUIRED IMPORTED_TARGET GLOBAL cpp-httplib)
pkg_check_modules(OPENSSL REQUIRED IMPORTED_TARGET GLOBAL openssl)
hulmesh_add_module(runtime DEPENDS hulmesh_io hulmesh_node spdlog::spdlog PkgConfig::SODIUM
                                   PkgConfig::HTTPLIB PkgConfig::OPENSSL Threads::Threads)
