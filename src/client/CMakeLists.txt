# Each folder depends only on folders above it.
set(include_root ${CMAKE_CURRENT_SOURCE_DIR})
add_subdirectory(engine)
add_subdirectory(link)
add_subdirectory(tree)
add_subdirectory(api)
