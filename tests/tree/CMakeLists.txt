strake_test(tree_test COST 50 strake_api strake_test_support)
