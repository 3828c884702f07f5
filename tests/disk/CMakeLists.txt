add_subdirectory(tool)
strake_test(disk_test strake_api strake_test_support)
add_dependencies(disk_test strake-cache-tool)
target_compile_definitions(disk_test PRIVATE STRAKE_CACHE_TOOL="$<TARGET_FILE:strake-cache-tool>")
