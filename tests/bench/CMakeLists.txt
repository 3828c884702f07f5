strake_test(bench_test COST 30 strake_bench strake_test_support)
target_compile_definitions(bench_test PRIVATE STRAKE_BENCH="$<TARGET_FILE:strake-bench>"
  STRAKE_SCRIPTS="${PROJECT_SOURCE_DIR}/bench/scripts")
add_dependencies(bench_test strake-bench)
