add_subdirectory(client)
strake_test(faults_test COST 45 strake_api strake_history strake_link strake_test_support)
target_compile_definitions(faults_test PRIVATE STRAKE_FAULT_CLIENT="$<TARGET_FILE:strake-fault-client>")
add_dependencies(faults_test strake-fault-client)
# GCC 12 misreads the allocator of Asio's coroutines.
target_compile_options(faults_test PRIVATE $<$<CXX_COMPILER_ID:GNU>:-Wno-mismatched-new-delete>)
