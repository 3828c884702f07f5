add_subdirectory(fuzz)
strake_test(model_test SIMULATED strake_fuzz_targets)
