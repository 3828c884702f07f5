add_executable(strake-trail-driver main.cpp)
target_link_libraries(strake-trail-driver PRIVATE strake_store CLI11::CLI11)
