strake_library(strake_history strake_model strake_protocol fmt::fmt)

add_executable(strake-check-history cli/main.cpp)
target_link_libraries(strake-check-history PRIVATE strake_history)

add_subdirectory(test)
add_subdirectory(workload)
