# Each folder depends only on folders above it.
add_subdirectory(base)
add_subdirectory(model)
add_subdirectory(protocol)
add_subdirectory(net)
