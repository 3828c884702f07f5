cmake_minimum_required(VERSION 3.25)
project(Strake VERSION 0.1.0 LANGUAGES CXX)

if(PROJECT_IS_TOP_LEVEL AND NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release CACHE STRING "Build type" FORCE)
endif()
option(STRAKE_PROGRAMS "Build strake and strake-bench beside the client library"
       ${PROJECT_IS_TOP_LEVEL})
option(STRAKE_TESTS "Build the tests" OFF)
set(STRAKE_SANITIZE "" CACHE STRING "Sanitizers to build with, such as address,undefined or thread")

include(GNUInstallDirs)
include(cmake/Toolchain.cmake)
include(cmake/Dependencies.cmake)

add_subdirectory(src)
include(cmake/ClientLibrary.cmake)
if(STRAKE_PROGRAMS)
  add_subdirectory(bench)
endif()
if(STRAKE_TESTS)
  enable_testing()
  add_subdirectory(tests)
endif()
