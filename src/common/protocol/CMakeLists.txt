strake_library(strake_protocol strake_model ${STRAKE_ZSTD})
