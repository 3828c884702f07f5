if(STRAKE_SANITIZE MATCHES thread)
  return()  # The simulator has one thread.
endif()

strake_test(rules_test SIMULATED strake_sim strake_lost)
add_subdirectory(cluster)
