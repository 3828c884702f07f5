strake_test(rules_test strake_sim)
