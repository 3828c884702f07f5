if(STRAKE_SANITIZE)
  return()  # It runs none of the product's code.
endif()
find_package(Python REQUIRED COMPONENTS Interpreter)
add_test(NAME Gate.scheduling_and_verdicts COMMAND ${Python_EXECUTABLE} -B -m unittest test_gate
         WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
set_tests_properties(Gate.scheduling_and_verdicts PROPERTIES
  ENVIRONMENT PYTHONPATH=${PROJECT_SOURCE_DIR}/.ci)
