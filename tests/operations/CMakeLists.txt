strake_test(operations_test COST 35 strake_api strake_backup strake_test_support)
set(cli ${PROJECT_SOURCE_DIR}/src/tools/cli)
target_sources(operations_test PRIVATE ${cli}/progress_bar.cpp ${cli}/streams.cpp)
add_library(operations_faults MODULE preload/faults.cpp)
# Its definitions must not meet the library's inline forms of the same calls, nor a sanitizer's.
target_compile_options(operations_faults PRIVATE -U_FORTIFY_SOURCE -fno-lto -fno-sanitize=all)
target_link_options(operations_faults PRIVATE -fno-sanitize=all)
add_dependencies(operations_test operations_faults)
target_compile_definitions(operations_test PRIVATE STRAKE_SOURCE="${PROJECT_SOURCE_DIR}"
                           STRAKE_FAULTS="$<TARGET_FILE:operations_faults>")

add_test(NAME Alerts.FireWhenTheyShould
  COMMAND promtool test rules ${CMAKE_CURRENT_SOURCE_DIR}/alerts.yml)

add_test(NAME FullDisk.RefusesCommitsServesReadsAndRecovers
  COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/full_disk ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
set_tests_properties(FullDisk.RefusesCommitsServesReadsAndRecovers PROPERTIES
  SKIP_RETURN_CODE 77 COST 50)
