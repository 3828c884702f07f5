strake_library(strake_tls strake_net GnuTLS::GnuTLS)
