strake_library(strake_sim_seeds strake_sim_cluster)

add_executable(strake-sim cli/main.cpp)
target_link_libraries(strake-sim PRIVATE strake_sim_seeds)

add_subdirectory(test)
