add_subdirectory(client)
strake_test(faults_test strake_api strake_history strake_net strake_test_support)
target_compile_definitions(faults_test PRIVATE STRAKE_FAULT_CLIENT="$<TARGET_FILE:strake-fault-client>")
add_dependencies(faults_test strake-fault-client)
