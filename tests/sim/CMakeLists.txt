if(STRAKE_SANITIZE MATCHES thread)
  return()  # The simulator has one thread.
endif()

find_package(Boost 1.81 REQUIRED COMPONENTS context)
strake_library(strake_sim strake_api_core strake_serving strake_sim_disk strake_workload Boost::context)
foreach(call lock trylock unlock)  # For preemption.cpp.
  target_link_options(strake_sim PUBLIC
    LINKER:--wrap=pthread_mutex_${call},--undefined=__wrap_pthread_mutex_${call})
endforeach()
add_subdirectory(cluster)
add_subdirectory(seeds)

# Boost enters a new fiber without telling the sanitizer, which would take that frame for the creator's.
if(STRAKE_SANITIZE MATCHES address)
  set_source_files_properties(fiber.cpp PROPERTIES COMPILE_OPTIONS --param=asan-use-after-return=0)
endif()
