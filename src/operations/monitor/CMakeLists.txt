pkg_check_modules(MONITOR_LIBRARIES REQUIRED IMPORTED_TARGET GLOBAL
                  cpp-httplib libsodium prometheus-cpp-core)
find_file(CHART_JS_PATH chart.min.js PATHS /usr/share/javascript/chart.js REQUIRED)

hulmesh_add_module(monitor DEPENDS hulmesh_client hulmesh_cluster PkgConfig::MONITOR_LIBRARIES)

# page.cc includes each asset as a raw string literal from <asset name>.inc.
file(GLOB assets CONFIGURE_DEPENDS web/*)
foreach(asset IN LISTS assets CHART_JS_PATH)
  cmake_path(GET asset FILENAME asset_name)
  file(READ ${asset} content)
  file(CONFIGURE OUTPUT assets/${asset_name}.inc CONTENT "R\"asset(@content@)asset\"\n" @ONLY)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${asset})
endforeach()
target_include_directories(hulmesh_monitor PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
