# Tests of open bugs, which are expected to fail. Each function test_NAME of a file LABEL_what.py
# is the test Known.LABEL_what.NAME.
if(STRAKE_SANITIZE OR NOT STRAKE_PYTHON)
  return()
endif()
file(GLOB bugs CONFIGURE_DEPENDS [A-Z]*[0-9]_*.py)
strake_harness_tests(Known ${bugs})

add_library(known_faults MODULE faults.cpp)
target_link_libraries(known_faults PRIVATE ${CMAKE_DL_LIBS})
set_target_properties(known_faults PROPERTIES
  LIBRARY_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})

# A file LABEL_what.cpp is a client that the tests of LABEL_what.py run.
file(GLOB clients CONFIGURE_DEPENDS [A-Z][0-9]*.cpp)
foreach(client ${clients})
  cmake_path(GET client STEM name)
  add_executable(${name} ${client})
  target_link_libraries(${name} PRIVATE Strake::client OpenSSL::SSL)
endforeach()
