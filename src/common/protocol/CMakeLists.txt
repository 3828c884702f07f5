strake_library(strake_protocol strake_model ${STRAKE_ZSTD})
target_compile_definitions(strake_protocol PRIVATE STRAKE_VERSION="${PROJECT_VERSION}")
