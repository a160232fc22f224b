# The shared client library, the install rules and the Debian package. setup.py builds the wheel
# from the "wheel" component.
include(CMakePackageConfigHelpers)
include(GNUInstallDirs)

add_library(hulmesh_shared SHARED $<TARGET_OBJECTS:hulmesh_client>)
add_library(hulmesh::client ALIAS hulmesh_shared)
target_link_libraries(hulmesh_shared PRIVATE hulmesh_client)
set(exported_symbols ${CMAKE_CURRENT_SOURCE_DIR}/exported_symbols.map)
target_link_options(hulmesh_shared PRIVATE LINKER:--version-script=${exported_symbols})
target_compile_features(hulmesh_shared INTERFACE cxx_std_20)
target_include_directories(
  hulmesh_shared INTERFACE $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>
                           $<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}>)
set_target_properties(
  hulmesh_shared
  PROPERTIES OUTPUT_NAME hulmesh
             EXPORT_NAME client
             LINKER_LANGUAGE CXX
             LINK_DEPENDS ${exported_symbols}
             VERSION ${PROJECT_VERSION}
             SOVERSION ${PROJECT_VERSION_MAJOR}.${PROJECT_VERSION_MINOR})

set(config_directory ${CMAKE_INSTALL_LIBDIR}/cmake/hulmesh)
install(TARGETS hulmesh)
install(TARGETS hulmesh_shared EXPORT hulmesh)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/include/hulmesh TYPE INCLUDE)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs ${PROJECT_SOURCE_DIR}/examples
                  ${PROJECT_SOURCE_DIR}/deploy TYPE DOC
        OPTIONAL PATTERN __pycache__ EXCLUDE)
install(EXPORT hulmesh NAMESPACE hulmesh:: FILE hulmesh-config.cmake DESTINATION ${config_directory})
write_basic_package_version_file(hulmesh-config-version.cmake COMPATIBILITY SameMinorVersion)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/hulmesh-config-version.cmake
        DESTINATION ${config_directory})

file(RELATIVE_PATH pkg_config_to_headers ${CMAKE_INSTALL_FULL_LIBDIR}/pkgconfig
     ${CMAKE_INSTALL_FULL_INCLUDEDIR})
configure_file(hulmesh.pc.in hulmesh.pc @ONLY)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/hulmesh.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)

# The Debian packages whose code is compiled into the programs, or bundled with the wheel.
set(embedded_packages
    libbrotli1 libbz2-1.0 libcli11-dev libcpp-httplib-dev libfmt-dev libhwy-dev
    libjs-chart.js libnghttp2-dev libprotozero-dev libsodium-dev libspdlog-dev libssl-dev
    libxxhash-dev libyaml-cpp-dev libzip-dev nlohmann-json3-dev prometheus-cpp-dev pybind11-dev)

function(install_notices destination)
  install(FILES ${PROJECT_SOURCE_DIR}/README.md ${PROJECT_SOURCE_DIR}/CHANGELOG.md
          DESTINATION ${destination} ${ARGN})
  foreach(package IN LISTS embedded_packages)
    install(FILES /usr/share/doc/${package}/copyright DESTINATION ${destination}/notices
            RENAME ${package}.txt OPTIONAL ${ARGN})
  endforeach()
endfunction()

install_notices(${CMAKE_INSTALL_DOCDIR})

if(TARGET hulmesh_python)
  set(package_directory lib/python3/dist-packages/hulmesh)
  install(TARGETS hulmesh_python DESTINATION ${package_directory})
  install(DIRECTORY ${PROJECT_SOURCE_DIR}/python/hulmesh/ DESTINATION ${package_directory}
          PATTERN __pycache__ EXCLUDE)
  file(CREATE_LINK ../../../../../${CMAKE_INSTALL_BINDIR}/hulmesh
       ${CMAKE_CURRENT_BINARY_DIR}/hulmesh SYMBOLIC)
  install(FILES ${CMAKE_CURRENT_BINARY_DIR}/hulmesh DESTINATION ${package_directory}/bin)

  set(wheel_only COMPONENT wheel EXCLUDE_FROM_ALL)
  install(TARGETS hulmesh_python DESTINATION hulmesh ${wheel_only})
  install(TARGETS hulmesh DESTINATION hulmesh/bin ${wheel_only})
  install_notices(hulmesh/doc ${wheel_only})
endif()

set(CPACK_GENERATOR DEB)
set(CPACK_INSTALL_CMAKE_PROJECTS "${PROJECT_BINARY_DIR};hulmesh;Unspecified;/")
set(CPACK_PACKAGE_CONTACT "The Hulmesh project")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Router for Mixture-of-Experts traffic on a torus")
set(CPACK_PACKAGE_DESCRIPTION "The hulmesh program, the C++ client library and the Python package.")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_DEPENDS etcd-server)
if(TARGET hulmesh_python)
  get_target_property(python_dependencies hulmesh_python DEBIAN_DEPENDS)
  string(APPEND CPACK_DEBIAN_PACKAGE_DEPENDS ", ${python_dependencies}, python3-numpy")
endif()
set(CPACK_DEBIAN_PACKAGE_GENERATE_SHLIBS ON)
set(CPACK_DEBIAN_PACKAGE_SECTION science)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
include(CPack)
