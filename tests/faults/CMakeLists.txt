add_subdirectory(client)
add_subdirectory(records)
strake_test(faults_test strake_api strake_fault_records strake_net)
# GCC 12 misreads the allocator of Asio's coroutines.
target_compile_options(faults_test PRIVATE $<$<CXX_COMPILER_ID:GNU>:-Wno-mismatched-new-delete>)
