add_executable(strake-fault-client main.cpp roles.cpp)
target_link_libraries(strake-fault-client PRIVATE strake_workload strake_api)
