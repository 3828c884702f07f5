cmake_minimum_required(VERSION 3.25)
project(Strake VERSION 0.1.1 LANGUAGES CXX)

if(PROJECT_IS_TOP_LEVEL AND NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release CACHE STRING "Build type" FORCE)
endif()
option(STRAKE_PROGRAMS "Build strake, strake-bench and the examples beside the client library"
       ${PROJECT_IS_TOP_LEVEL})
# Off, since it needs GoogleTest and takes most of the build's time. Turn it on to work on Strake.
option(STRAKE_TESTS "Build the tests" OFF)
# Off, since it needs Python's headers. pip turns it on; do so yourself to test the package.
option(STRAKE_PYTHON "Build the Python package" OFF)
# Off, since they slow everything several times over. Turn them on to test, and never to ship.
set(STRAKE_SANITIZE "" CACHE STRING "Sanitizers to build with, such as address,undefined or thread")

include(GNUInstallDirs)
include(cmake/Toolchain.cmake)
include(cmake/Dependencies.cmake)

add_subdirectory(src)
include(cmake/ClientLibrary.cmake)
if(STRAKE_PROGRAMS)
  add_subdirectory(bench)
  add_subdirectory(examples)
endif()
if(STRAKE_PYTHON)
  add_subdirectory(python)
endif()
if(STRAKE_PROGRAMS AND PROJECT_IS_TOP_LEVEL)
  add_subdirectory(packaging)
endif()
if(STRAKE_TESTS)
  enable_testing()
  add_subdirectory(tests)
endif()
