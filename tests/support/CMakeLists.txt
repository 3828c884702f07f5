add_library(strake_test_support STATIC process.cpp server_process.cpp)
target_include_directories(strake_test_support PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_compile_definitions(strake_test_support PRIVATE
  STRAKE_PROGRAM="${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/strake" STRAKE_STACKS="${PROJECT_SOURCE_DIR}/scripts/stacks")
target_link_libraries(strake_test_support PUBLIC strake_base GTest::gtest)
add_dependencies(strake_test_support strake)
add_library(strake_sim_disk STATIC sim_disk.cpp)
target_include_directories(strake_sim_disk PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(strake_sim_disk PUBLIC strake_store)
add_library(strake_shake MODULE shake.cpp)
set_target_properties(strake_shake PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})

# For tests that fork beside live threads. Programs link the first, and Python preloads the second.
add_library(strake_forks INTERFACE)
add_library(strake_sanitized_forks SHARED sanitized_forks.cpp)
set_target_properties(strake_sanitized_forks PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
if(STRAKE_SANITIZE MATCHES address)
  target_link_libraries(strake_forks INTERFACE
    -Wl,--push-state,--no-as-needed strake_sanitized_forks -Wl,--pop-state)
endif()
