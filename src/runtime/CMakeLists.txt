find_package(spdlog REQUIRED)
pkg_check_modules(SODIUM REQUIRED IMPORTED_TARGET GLOBAL libsodium)
pkg_check_modules(HTTPLIB REQUIRED IMPORTED_TARGET GLOBAL cpp-httplib)
pkg_check_modules(OPENSSL REQUIRED IMPORTED_TARGET GLOBAL openssl)
pkg_check_modules(NGHTTP2 REQUIRED IMPORTED_TARGET GLOBAL libnghttp2)
find_path(PROTOZERO_INCLUDE_DIR protozero/pbf_reader.hpp REQUIRED)
hulmesh_add_module(runtime DEPENDS hulmesh_io hulmesh_node spdlog::spdlog PkgConfig::SODIUM
                                   PkgConfig::HTTPLIB PkgConfig::OPENSSL PkgConfig::NGHTTP2
                                   Threads::Threads)
target_include_directories(hulmesh_runtime SYSTEM PRIVATE ${PROTOZERO_INCLUDE_DIR})
