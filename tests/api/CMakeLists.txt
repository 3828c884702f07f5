strake_test(api_test COST 30 strake_api strake_forks strake_test_support)
