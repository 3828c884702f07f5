strake_library(strake_history strake_model strake_protocol fmt::fmt)
target_include_directories(strake_history PUBLIC ${PROJECT_SOURCE_DIR}/tests)

add_executable(strake-check-history cli/main.cpp)
target_link_libraries(strake-check-history PRIVATE strake_history)

add_subdirectory(test)
add_subdirectory(workload)
