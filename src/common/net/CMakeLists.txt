strake_library(strake_net strake_protocol OpenSSL::SSL Threads::Threads)
