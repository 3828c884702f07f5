# <strake/strake.h>.
strake_library(strake_c strake_api)
target_compile_definitions(strake_c PRIVATE STRAKE_VERSION="${PROJECT_VERSION}")
