add_executable(strake-cache-tool main.cpp)
target_include_directories(strake-cache-tool PRIVATE ${include_root})
target_link_libraries(strake-cache-tool PRIVATE strake_api)
