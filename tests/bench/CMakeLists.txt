if(TARGET strake_bench)
  strake_test(bench_test strake_bench)
endif()
