strake_test(operations_test strake_api strake_backup strake_test_support)
# So that a test can make a force fail.
target_link_options(operations_test PRIVATE LINKER:--wrap=fsync,--wrap=pwrite)
target_compile_definitions(operations_test PRIVATE STRAKE_SOURCE="${PROJECT_SOURCE_DIR}")

add_test(NAME FullDisk.RefusesCommitsServesReadsAndRecovers
  COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/full_disk ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
set_tests_properties(FullDisk.RefusesCommitsServesReadsAndRecovers PROPERTIES SKIP_RETURN_CODE 77)

add_test(NAME CopyOnWrite.IsRefusedOrUndone
  COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/copy_on_write ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
set_tests_properties(CopyOnWrite.IsRefusedOrUndone PROPERTIES SKIP_RETURN_CODE 77)
