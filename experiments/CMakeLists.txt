find_package(CLI11 REQUIRED)
add_executable(routing_study EXCLUDE_FROM_ALL routing_study.cc)
target_link_libraries(routing_study PRIVATE hulmesh_workload hulmesh_routing CLI11::CLI11)
