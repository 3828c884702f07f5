strake_library(strake_net strake_protocol OpenSSL::SSL Threads::Threads)
set_source_files_properties(arrivals.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
