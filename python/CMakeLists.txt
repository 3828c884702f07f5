# The Python package, put together in python/ of the build folder.
find_package(Python 3.10 REQUIRED COMPONENTS Interpreter Development.Module)
find_package(pybind11 2.10 CONFIG REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS native/*.cpp)
python_add_library(strake_python MODULE WITH_SOABI ${sources})
target_include_directories(strake_python PRIVATE .)
target_link_libraries(strake_python PRIVATE strake_api pybind11::headers)
target_link_options(strake_python PRIVATE LINKER:--exclude-libs,ALL)
# A compiler type of its own keeps pybind11's base class and registry apart from other modules'.
target_compile_definitions(strake_python PRIVATE
  STRAKE_VERSION="${PROJECT_VERSION}" PYBIND11_COMPILER_TYPE="_strake")
set_target_properties(strake_python PROPERTIES
  OUTPUT_NAME _native
  CXX_VISIBILITY_PRESET hidden
  LIBRARY_OUTPUT_DIRECTORY strake)

file(GLOB modules CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} strake/*.py)
foreach(module ${modules})
  configure_file(${module} ${module} COPYONLY)
endforeach()
