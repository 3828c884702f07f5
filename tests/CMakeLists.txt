find_package(GTest REQUIRED)
include(GoogleTest)

# Most of the time that a test takes to compile goes on headers, so several files share a unit.
set(CMAKE_UNITY_BUILD ON)
set(include_root ${CMAKE_CURRENT_SOURCE_DIR})

# Declares a test program made of every source file in the calling folder.
function(strake_test name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name} ${sources})
  target_include_directories(${name} PRIVATE ${include_root})
  target_link_libraries(${name} PRIVATE GTest::gmock GTest::gtest_main ${ARGN})
  gtest_discover_tests(${name} DISCOVERY_MODE PRE_TEST)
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

file(GLOB suites CONFIGURE_DEPENDS */CMakeLists.txt)
if(STRAKE_SANITIZE MATCHES thread)
  # These run on one thread. The simulator's fibers also make this sanitizer grow without bound.
  list(FILTER suites EXCLUDE REGEX "/(model|rules|sim)/CMakeLists.txt$")
endif()
foreach(suite ${suites})
  cmake_path(GET suite PARENT_PATH folder)
  add_subdirectory(${folder})
endforeach()
