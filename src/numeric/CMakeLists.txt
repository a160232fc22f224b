hulmesh_add_module(numeric DEPENDS hulmesh_base)

if(HULMESH_BUILD_TESTS)
  add_executable(expert_filter testing/expert_filter.cc)
  target_link_libraries(expert_filter PRIVATE hulmesh_numeric hulmesh_topology)
endif()
