add_subdirectory(fuzz)
strake_test(model_test strake_fuzz_targets)
