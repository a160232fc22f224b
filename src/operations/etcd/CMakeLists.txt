find_package(spdlog REQUIRED)
pkg_check_modules(HTTPLIB REQUIRED IMPORTED_TARGET GLOBAL cpp-httplib)
pkg_check_modules(NGHTTP2 REQUIRED IMPORTED_TARGET GLOBAL libnghttp2)
find_path(PROTOZERO_INCLUDE_DIR protozero/pbf_reader.hpp REQUIRED)
hulmesh_add_module(etcd DEPENDS hulmesh_commit hulmesh_link spdlog::spdlog
                                PkgConfig::HTTPLIB PkgConfig::NGHTTP2 Threads::Threads)
target_include_directories(hulmesh_etcd SYSTEM PRIVATE ${PROTOZERO_INCLUDE_DIR})
