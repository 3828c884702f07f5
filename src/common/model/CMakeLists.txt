strake_library(strake_model strake_base OpenSSL::Crypto)
# Transaction ids use the SHA-256 calls of OpenSSL 1.1, which need no heap, lock or shared state.
target_compile_definitions(strake_model PRIVATE OPENSSL_API_COMPAT=10101)
