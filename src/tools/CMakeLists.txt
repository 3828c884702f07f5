# Each folder depends only on folders above it.
set(include_root ${CMAKE_CURRENT_SOURCE_DIR})
add_subdirectory(backup)
add_subdirectory(dump)
add_subdirectory(lost)
add_subdirectory(cli)
