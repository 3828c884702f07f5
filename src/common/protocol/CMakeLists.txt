strake_library(strake_protocol strake_model)
target_compile_definitions(strake_protocol PRIVATE STRAKE_VERSION="${PROJECT_VERSION}")
