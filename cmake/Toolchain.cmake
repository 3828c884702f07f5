set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_OPTIMIZE_DEPENDENCIES ON)  # Static libraries build side by side.
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
# Paths are relative to the checkout, so that a compiler cache can serve several.
add_compile_options(-ffile-prefix-map=${PROJECT_SOURCE_DIR}/=)
add_compile_options(-Wall -Wextra -Wno-missing-field-initializers -fno-semantic-interposition)

if(STRAKE_SANITIZE)
  add_compile_options(-fsanitize=${STRAKE_SANITIZE} -fno-sanitize-recover=all
                      -fno-omit-frame-pointer -g1 -D_GLIBCXX_ASSERTIONS)
  # This check opens a pipe, so it reports sound objects when a test has used up the open files.
  add_compile_options(-fno-sanitize=vptr)
  # The instrumentation misleads this warning.
  add_compile_options($<$<CXX_COMPILER_ID:GNU>:-Wno-maybe-uninitialized>)
  add_link_options(-fsanitize=${STRAKE_SANITIZE})
endif()
if(STRAKE_PROFILE STREQUAL "record")
  add_link_options(-fprofile-generate)
elseif(STRAKE_PROFILE STREQUAL "use")
  add_link_options(-flto=auto)
endif()
if(STRAKE_SANITIZE MATCHES thread)
  add_compile_options($<$<CXX_COMPILER_ID:GNU>:-Wno-tsan>)  # Asio uses fences.
endif()

# Declares a library made of every source file in the calling folder, and in its subfolder for this
# system: `linux` or `windows`.
function(strake_library name)
  string(TOLOWER ${CMAKE_SYSTEM_NAME} system)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  file(GLOB system_sources CONFIGURE_DEPENDS ${system}/*.cpp)
  add_library(${name} STATIC ${sources} ${system_sources})
  target_include_directories(${name} PUBLIC
    $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>
    $<BUILD_INTERFACE:${include_root}>)
  target_link_libraries(${name} PUBLIC ${ARGN})
endfunction()

# In a unity build GCC takes source files for headers.
add_compile_options($<$<COMPILE_LANG_AND_ID:CXX,GNU>:-Wno-subobject-linkage>)
# GCC 12 sees overreads that cannot happen in Boost's small_vector.
add_compile_options($<$<CXX_COMPILER_ID:GNU>:-Wno-stringop-overread>)
