cmake_minimum_required(VERSION 3.25)
project(Consumer LANGUAGES CXX)

if(STRAKE_CHECKOUT)
  include(FetchContent)
  FetchContent_Declare(Strake GIT_REPOSITORY file://${STRAKE_CHECKOUT} GIT_TAG main)
  FetchContent_MakeAvailable(Strake)
else()
  find_package(Strake 0.1 REQUIRED)
endif()

add_executable(consumer main.cpp)
target_link_libraries(consumer PRIVATE Strake::client)
