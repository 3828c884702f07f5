strake_library(strake_core strake_coherence OpenSSL::Crypto nlohmann_json::nlohmann_json)
