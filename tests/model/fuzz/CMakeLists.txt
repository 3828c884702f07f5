add_library(strake_fuzz_targets STATIC targets.cpp)
target_link_libraries(strake_fuzz_targets PUBLIC strake_protocol)

# With clang and -DCMAKE_CXX_FLAGS=-fsanitize=fuzzer-no-link,address these are libFuzzer programs.
if(CMAKE_CXX_FLAGS MATCHES "fuzzer-no-link")
  foreach(target wire page redo)
    add_executable(fuzz_${target} entry.cpp)
    target_compile_definitions(fuzz_${target} PRIVATE STRAKE_FUZZ_TARGET=${target})
    target_link_options(fuzz_${target} PRIVATE -fsanitize=fuzzer)
    target_link_libraries(fuzz_${target} PRIVATE strake_fuzz_targets)
  endforeach()
endif()
