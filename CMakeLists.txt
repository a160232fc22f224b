cmake_minimum_required(VERSION 3.25)
project(hulmesh VERSION 0.5.0 LANGUAGES CXX)

option(HULMESH_BUILD_TESTS "Build the tests and the microbenchmarks" ON)
option(HULMESH_BUILD_PYTHON "Build the Python package" ON)
set(HULMESH_SANITIZE "" CACHE STRING "Value of -fsanitize=, for example address,undefined")

if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release CACHE STRING "Build type" FORCE)
endif()
set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1 -DNDEBUG")
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)

# A fused multiply-add would change the bits of a term.
add_compile_options(-Wall -Wextra -Wno-missing-field-initializers -ffp-contract=off
                    -fno-semantic-interposition)
if(HULMESH_SANITIZE)
  add_compile_options(-fsanitize=${HULMESH_SANITIZE} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${HULMESH_SANITIZE})
endif()

find_package(fmt REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(PkgConfig REQUIRED)
find_package(Threads REQUIRED)
if(HULMESH_BUILD_TESTS)
  enable_testing()
  find_package(GTest REQUIRED)
  find_package(benchmark REQUIRED)
endif()

include(cmake/add_module.cmake)

file(GLOB_RECURSE module_lists CONFIGURE_DEPENDS src/CMakeLists.txt)
foreach(module_list IN LISTS module_lists)
  cmake_path(GET module_list PARENT_PATH module_directory)
  add_subdirectory(${module_directory})
endforeach()
add_subdirectory(experiments)
add_subdirectory(tools/baselines)

# An interpreter cannot load an extension that needs a sanitizer's runtime.
if(HULMESH_BUILD_PYTHON AND NOT HULMESH_SANITIZE)
  add_subdirectory(python)
endif()
add_subdirectory(packaging)
add_subdirectory(examples/cpp EXCLUDE_FROM_ALL)
