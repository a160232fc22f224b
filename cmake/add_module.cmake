# hulmesh_add_module(NAME [PARALLEL_TESTS] [DEPENDS target...] [TEST_DEPENDS target...])
#
# Builds the sources of the current directory:
#   *_test.cc       the GoogleTest program NAME_test
#   *_benchmark.cc  one Google Benchmark program per file
#   *_fuzzer.cc     nothing; the fuzzing build handles them
#   all others      the static library hulmesh_NAME
#
# With PARALLEL_TESTS, CTest runs each test in a process of its own.
function(hulmesh_add_module name)
  cmake_parse_arguments(ARG "PARALLEL_TESTS" "" "DEPENDS;TEST_DEPENDS" ${ARGN})
  file(GLOB sources CONFIGURE_DEPENDS *.cc *.h)
  list(FILTER sources EXCLUDE REGEX "_(test|benchmark|fuzzer)\\.cc$")
  add_library(hulmesh_${name} STATIC ${sources})
  set_target_properties(hulmesh_${name} PROPERTIES LINKER_LANGUAGE CXX)
  target_include_directories(hulmesh_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src
                                                    ${PROJECT_SOURCE_DIR}/include)
  target_link_libraries(hulmesh_${name} PUBLIC ${ARG_DEPENDS})
  if(NOT HULMESH_BUILD_TESTS)
    return()
  endif()

  file(GLOB tests CONFIGURE_DEPENDS *_test.cc)
  if(tests)
    add_executable(${name}_test ${tests})
    target_link_libraries(${name}_test PRIVATE hulmesh_${name} ${ARG_TEST_DEPENDS}
                                               GTest::gmock GTest::gtest_main)
    if(ARG_PARALLEL_TESTS)
      include(GoogleTest)
      gtest_discover_tests(${name}_test TEST_PREFIX ${name}_test/ NO_PRETTY_VALUES
                           DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 120)
    else()
      add_test(NAME ${name}_test COMMAND ${name}_test)
    endif()
  endif()

  file(GLOB benchmarks CONFIGURE_DEPENDS *_benchmark.cc)
  foreach(source IN LISTS benchmarks)
    cmake_path(GET source STEM program)
    add_executable(${program} ${source})
    target_link_libraries(${program} PRIVATE hulmesh_${name} ${ARG_TEST_DEPENDS}
                                             benchmark::benchmark_main)
  endforeach()
endfunction()
