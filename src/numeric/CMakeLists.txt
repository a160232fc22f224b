hulmesh_add_module(numeric DEPENDS hulmesh_base)

if(HULMESH_SANITIZE MATCHES fuzzer)
  # With the sanitizers, clang 14 needs over 4 minutes to optimize this file.
  set_source_files_properties(partial_sum.cc PROPERTIES COMPILE_OPTIONS -O0)
endif()

if(HULMESH_BUILD_TESTS)
  add_executable(expert_filter testing/expert_filter.cc)
  target_link_libraries(expert_filter PRIVATE hulmesh_numeric hulmesh_topology)
endif()
