# All of the public library but the network, so that it can run over a simulated link.
strake_library(strake_api_core strake_tree)
add_subdirectory(connect)
add_subdirectory(c)
