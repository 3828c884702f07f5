strake_test(cluster_rules_test SIMULATED strake_sim_cluster strake_lost)
target_sources(cluster_rules_test PRIVATE ../actor.cpp)
