strake_test(seeds_test SIMULATED COST 150 strake_sim_seeds)
if(STRAKE_SANITIZE)  # A seed takes ten times as long.
  target_compile_definitions(seeds_test PRIVATE STRAKE_SEEDS_PER_BATCH=20)
else()
  target_compile_definitions(seeds_test PRIVATE STRAKE_SEEDS_PER_BATCH=100)
endif()
