if(STRAKE_SANITIZE MATCHES thread)
  return()  # The simulator has one thread.
endif()

# A program of its own, since it replaces operator new.
strake_test(allocation_test SIMULATED strake_sim)
target_sources(allocation_test PRIVATE ../rules/actor.cpp ../rules/stage.cpp)
