# Each folder depends only on folders above it.
set(include_root ${CMAKE_CURRENT_SOURCE_DIR})
add_subdirectory(heap)
add_subdirectory(store)
add_subdirectory(coherence)
add_subdirectory(core)
add_subdirectory(serving)
add_subdirectory(folder)
add_subdirectory(runtime)
