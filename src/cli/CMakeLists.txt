find_package(CLI11 REQUIRED)

# The commands register themselves, so their objects are linked directly and not from an archive.
file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(hulmesh ${sources})
target_compile_definitions(hulmesh PRIVATE HULMESH_VERSION="${PROJECT_VERSION}")
target_link_libraries(hulmesh PRIVATE CLI11::CLI11 hulmesh_node)
foreach(module IN ITEMS bench client cluster importer monitor placer runtime simulator workload)
  target_link_libraries(hulmesh PRIVATE $<TARGET_NAME_IF_EXISTS:hulmesh_${module}>)
endforeach()
