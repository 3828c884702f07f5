# From the bottom up:
#   threads/      Workers, pools, timers and signals
#   reads/        Replies that need the disk
#   archive/      Keeping the archive up to date
#   health/       Problems and timings
#   connections/  Admitted clients
#   accounts/     The accounts of a running server
#   listener/     Accepting clients, or sending them on
#   monitor/      Metrics over HTTP
#   ./            Starting and stopping a server
#   cluster/      Hosting a member
strake_library(strake_runtime strake_serving strake_etcd strake_tls nlohmann_json::nlohmann_json
               spdlog::spdlog)
file(GLOB parts CONFIGURE_DEPENDS */*.cpp)
target_sources(strake_runtime PRIVATE ${parts})
