# libFuzzer programs. They link only in a clang build with fuzzer-no-link in HULMESH_SANITIZE, which
# scripts/fuzz configures. Other builds define them too, so that clang-tidy has their flags.
if(NOT HULMESH_BUILD_TESTS)
  return()
endif()

add_custom_target(fuzzers)
file(GLOB sources CONFIGURE_DEPENDS *_fuzzer.cc)
foreach(source IN LISTS sources)
  cmake_path(GET source STEM program)
  add_executable(${program} EXCLUDE_FROM_ALL ${source})
  target_link_libraries(${program} PRIVATE hulmesh_importer hulmesh_simulator)
  target_link_options(${program} PRIVATE -fsanitize=fuzzer)
  add_dependencies(fuzzers ${program})
endforeach()
