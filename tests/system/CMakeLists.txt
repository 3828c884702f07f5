strake_test(system_test strake_backup strake_test_support)
# Its definitions must not meet the library's inline forms of the same calls.
set_source_files_properties(calls.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON
                            COMPILE_OPTIONS "-U_FORTIFY_SOURCE;-fno-lto")
