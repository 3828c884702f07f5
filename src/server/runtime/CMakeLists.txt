strake_library(strake_runtime strake_serving strake_etcd nlohmann_json::nlohmann_json
               spdlog::spdlog)
file(GLOB parts CONFIGURE_DEPENDS */*.cpp)
target_sources(strake_runtime PRIVATE ${parts})
