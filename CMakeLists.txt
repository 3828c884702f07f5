cmake_minimum_required(VERSION 3.25)
project(Strake VERSION 0.1.0 LANGUAGES CXX)

if(PROJECT_IS_TOP_LEVEL AND NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release CACHE STRING "Build type" FORCE)
endif()
option(STRAKE_PROGRAMS "Build strake and strake-bench beside the client library"
       ${PROJECT_IS_TOP_LEVEL})
option(STRAKE_TESTS "Build the tests" OFF)
set(STRAKE_SANITIZE "" CACHE STRING "Sanitizers to build with, such as address,undefined or thread")

include(cmake/Toolchain.cmake)
include(cmake/Dependencies.cmake)

add_subdirectory(src)
if(STRAKE_PROGRAMS)
endif()
if(STRAKE_TESTS)
  enable_testing()
  add_subdirectory(tests)
endif()
