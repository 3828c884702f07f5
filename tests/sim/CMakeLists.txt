if(STRAKE_SANITIZE MATCHES thread)
  return()  # The simulator has one thread.
endif()

find_package(Boost 1.81 REQUIRED COMPONENTS context)
strake_library(strake_sim strake_api_core strake_core strake_sim_disk strake_workload Boost::context)
add_subdirectory(seeds)
