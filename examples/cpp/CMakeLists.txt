# Builds against an installed Hulmesh: cmake -S examples/cpp -B build-example
cmake_minimum_required(VERSION 3.25)
project(hulmesh_example LANGUAGES CXX)

if(PROJECT_IS_TOP_LEVEL)
  find_package(hulmesh REQUIRED)
endif()
add_executable(exchange_example exchange_example.cc)
target_link_libraries(exchange_example PRIVATE hulmesh::client)
