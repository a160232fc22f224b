if(NOT DEFINED Python_EXECUTABLE)
  set(Python_EXECUTABLE /usr/bin/python3)
endif()
find_package(Python 3.11 REQUIRED COMPONENTS Interpreter Development.Module)
find_package(pybind11 REQUIRED)

set(package_directory ${PROJECT_BINARY_DIR}/python/hulmesh)
file(GLOB sources CONFIGURE_DEPENDS native/*.cc)
pybind11_add_module(hulmesh_python NO_EXTRAS ${sources})
target_link_libraries(hulmesh_python PRIVATE hulmesh_client)
target_compile_definitions(hulmesh_python PRIVATE HULMESH_VERSION="${PROJECT_VERSION}")
target_link_options(hulmesh_python PRIVATE LINKER:--exclude-libs,ALL)
set_target_properties(hulmesh_python PROPERTIES OUTPUT_NAME _native
                                                LIBRARY_OUTPUT_DIRECTORY ${package_directory})
# The extension loads only in the minor version for which it is built.
math(EXPR next_minor "${Python_VERSION_MINOR} + 1")
set_property(TARGET hulmesh_python PROPERTY DEBIAN_DEPENDS
             "python3 (>= 3.${Python_VERSION_MINOR}), python3 (<< 3.${next_minor})")

# The package in the build directory links to its sources and to the program.
file(MAKE_DIRECTORY ${package_directory}/bin)
file(GLOB_RECURSE package_files CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR}/hulmesh
     hulmesh/*.py hulmesh/*.pyi hulmesh/py.typed)
foreach(name IN LISTS package_files)
  cmake_path(GET name PARENT_PATH directory)
  file(MAKE_DIRECTORY ${package_directory}/${directory})
  file(CREATE_LINK ${CMAKE_CURRENT_SOURCE_DIR}/hulmesh/${name} ${package_directory}/${name} SYMBOLIC)
endforeach()
file(CREATE_LINK ../../../bin/hulmesh ${package_directory}/bin/hulmesh SYMBOLIC)
