strake_library(strake_fault_records strake_history strake_test_support)
target_compile_definitions(strake_fault_records PRIVATE
  STRAKE_FAULT_CLIENT="${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/strake-fault-client")
add_dependencies(strake_fault_records strake-fault-client)
