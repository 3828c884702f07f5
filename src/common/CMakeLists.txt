# Each folder depends only on folders above it.
set(include_root ${CMAKE_CURRENT_SOURCE_DIR})
add_subdirectory(base)
add_subdirectory(model)
add_subdirectory(protocol)
add_subdirectory(net)
