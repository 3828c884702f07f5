if(NOT STRAKE_PYTHON)
  return()
endif()
find_package(Python REQUIRED COMPONENTS Interpreter)

set(environment
  PYTHONPATH=${PROJECT_BINARY_DIR}/python PYTHONDONTWRITEBYTECODE=1
  STRAKE_BIN=${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
if(STRAKE_SANITIZE MATCHES address)
  # The interpreter is not sanitized, so the runtime has to be loaded ahead of it.
  list(APPEND environment PYTHONMALLOC=malloc ASAN_OPTIONS=detect_leaks=0:detect_stack_use_after_return=1
    "LD_PRELOAD=libasan.so.8 libstdc++.so.6")
endif()

file(GLOB tests CONFIGURE_DEPENDS test_*.py)
foreach(test ${tests})
  cmake_path(GET test STEM name)
  add_test(NAME Python.${name} COMMAND ${Python_EXECUTABLE} -m unittest ${name}
           WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  set_tests_properties(Python.${name} PROPERTIES COST 30 ENVIRONMENT "${environment}")
endforeach()
if(STRAKE_SANITIZE MATCHES address)
  list(TRANSFORM environment APPEND " $<TARGET_FILE:strake_sanitized_forks>" REGEX ^LD_PRELOAD=)
  set_tests_properties(Python.test_safety PROPERTIES ENVIRONMENT "${environment}")
endif()

if(NOT STRAKE_SANITIZE)
  foreach(way checkout git)
    add_test(NAME Python.pip.${way}
      COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/use_pip ${way} ${PROJECT_SOURCE_DIR}
              ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
    set_tests_properties(Python.pip.${way} PROPERTIES LABELS compiles PROCESSORS 4 COST 1000)
  endforeach()
endif()
