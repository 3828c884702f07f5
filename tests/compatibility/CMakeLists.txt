strake_test(compatibility_test COST 60 strake_api strake_sim_disk strake_test_support strake_folder)
target_compile_definitions(compatibility_test PRIVATE
  STRAKE_FIXTURES="${CMAKE_CURRENT_SOURCE_DIR}" STRAKE_CMAKE="${CMAKE_COMMAND}")

add_executable(strake-make-fixture make/main.cpp)
target_link_libraries(strake-make-fixture PRIVATE strake_api strake_test_support GTest::gmock)
