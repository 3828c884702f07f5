if(STRAKE_SANITIZE)
  return()  # The counts would be the same, and `bench` runs the same programs under sanitizers.
endif()

strake_test(counts_test SIMULATED COST 30 strake_bench strake_sim)
