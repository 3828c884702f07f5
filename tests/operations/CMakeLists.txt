strake_test(operations_test strake_api strake_folder strake_test_support)
target_compile_definitions(operations_test PRIVATE STRAKE_SOURCE="${PROJECT_SOURCE_DIR}")

add_test(NAME FullDisk.RefusesCommitsServesReadsAndRecovers
  COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/full_disk ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
set_tests_properties(FullDisk.RefusesCommitsServesReadsAndRecovers PROPERTIES SKIP_RETURN_CODE 77)
