find_package(GTest REQUIRED)
include(GoogleTest)

# Most of the time that a test takes to compile goes on headers, so several files share a unit.
set(CMAKE_UNITY_BUILD ON)
if(NOT CMAKE_UNITY_BUILD_BATCH_SIZE EQUAL 0)  # As in scripts/lint, for one unit to a target.
  set(CMAKE_UNITY_BUILD_BATCH_SIZE 10)  # Under a sanitizer even these take minutes.
endif()

# No test's server leaves an anchor on the real machine.
file(WRITE ${CMAKE_CURRENT_BINARY_DIR}/anchors.cmake
  "set(ENV{STRAKE_ANCHORS} [[${CMAKE_CURRENT_BINARY_DIR}/anchors]])\n")
set_property(DIRECTORY APPEND PROPERTY TEST_INCLUDE_FILES ${CMAKE_CURRENT_BINARY_DIR}/anchors.cmake)

# strake_test(NAME [SIMULATED] [COST N] LIBRARY...) declares a test program made of every source file
# in the calling folder. SIMULATED says that none of its tests depends on real time, so that they may
# be starved of CPU. Tests with a higher COST, roughly the seconds of the longest, start first.
function(strake_test name)
  cmake_parse_arguments(PARSE_ARGV 1 test SIMULATED COST "")
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name} ${sources})
  target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name} PRIVATE GTest::gmock GTest::gtest_main ${test_UNPARSED_ARGUMENTS})
  set(properties "")
  if(test_SIMULATED)
    list(APPEND properties LABELS simulated)
  endif()
  if(test_COST)
    list(APPEND properties COST ${test_COST})
  endif()
  # The default gives a program 5 s to list its tests, which a busy machine can use up.
  gtest_discover_tests(${name} DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 600 PROPERTIES ${properties})
endfunction()

# With clang and -DCMAKE_CXX_FLAGS=-fsanitize=fuzzer-no-link,address, declares a libFuzzer program
# for each named function of `library`.
function(strake_fuzzers library)
  if(CMAKE_CXX_FLAGS MATCHES "fuzzer-no-link")
    foreach(target ${ARGN})
      add_executable(fuzz_${target} ${PROJECT_SOURCE_DIR}/tests/support/fuzz_entry.cpp)
      target_compile_definitions(fuzz_${target} PRIVATE STRAKE_FUZZ_TARGET=${target})
      target_link_options(fuzz_${target} PRIVATE -fsanitize=fuzzer)
      target_link_libraries(fuzz_${target} PRIVATE ${library})
    endforeach()
  endif()
endfunction()

# Declares each function test_NAME of the Python files as the test SUITE.FILE.NAME, under
# known/run.py. Only those of the suite Known may fail.
function(strake_harness_tests suite)
  find_package(Python REQUIRED COMPONENTS Interpreter)
  set(environment
    PYTHONPATH=${PROJECT_BINARY_DIR}/python:${PROJECT_SOURCE_DIR}/tests/python:${PROJECT_SOURCE_DIR}/tests/cluster:${CMAKE_CURRENT_SOURCE_DIR}
    PYTHONDONTWRITEBYTECODE=1 STRAKE_BIN=${CMAKE_RUNTIME_OUTPUT_DIRECTORY} STRAKE_SUITE=${suite})
  string(TOLOWER ${suite} label)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${ARGN})
  foreach(file ${ARGN})
    cmake_path(GET file STEM module)
    file(STRINGS ${file} cases REGEX "^def test_")
    list(TRANSFORM cases REPLACE "^def test_([a-z0-9_]+).*" "\\1")
    foreach(case ${cases})
      add_test(NAME ${suite}.${module}.${case}
        COMMAND ${Python_EXECUTABLE} ${PROJECT_SOURCE_DIR}/tests/known/run.py ${module} ${case})
      set_tests_properties(${suite}.${module}.${case} PROPERTIES
        LABELS ${label} SKIP_RETURN_CODE 77 PROCESSORS 2 COST 70 ENVIRONMENT "${environment}")
    endforeach()
  endforeach()
endfunction()

file(GLOB suites CONFIGURE_DEPENDS */CMakeLists.txt)
if(STRAKE_SANITIZE MATCHES thread)
  # These run on one thread. The simulator's fibers also make this sanitizer grow without bound.
  list(FILTER suites EXCLUDE REGEX "/(model|rules|sim)/CMakeLists.txt$")
endif()
foreach(suite ${suites})
  cmake_path(GET suite PARENT_PATH folder)
  add_subdirectory(${folder})
endforeach()
