add_executable(strake-store-driver main.cpp traffic.cpp)
target_link_libraries(strake-store-driver PRIVATE strake_store strake_heap CLI11::CLI11)
