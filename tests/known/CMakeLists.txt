# Tests of open bugs, which are expected to fail. Each function test_NAME of a file LABEL_what.py
# is the test Known.LABEL_what.NAME.
if(STRAKE_SANITIZE OR NOT STRAKE_PYTHON)
  return()
endif()
find_package(Python REQUIRED COMPONENTS Interpreter)

set(environment
  PYTHONPATH=${PROJECT_BINARY_DIR}/python:${PROJECT_SOURCE_DIR}/tests/python
  PYTHONDONTWRITEBYTECODE=1 STRAKE_BIN=${CMAKE_RUNTIME_OUTPUT_DIRECTORY})

file(GLOB bugs CONFIGURE_DEPENDS [A-Z][0-9]*.py)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${bugs})
foreach(bug ${bugs})
  cmake_path(GET bug STEM module)
  file(STRINGS ${bug} cases REGEX "^def test_")
  list(TRANSFORM cases REPLACE "^def test_([a-z0-9_]+).*" "\\1")
  foreach(case ${cases})
    add_test(NAME Known.${module}.${case}
      COMMAND ${Python_EXECUTABLE} ${CMAKE_CURRENT_SOURCE_DIR}/run.py ${module} ${case})
    set_tests_properties(Known.${module}.${case} PROPERTIES
      LABELS known SKIP_RETURN_CODE 77 PROCESSORS 2 ENVIRONMENT "${environment}")
  endforeach()
endforeach()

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
