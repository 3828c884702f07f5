# From the bottom up:
#   host/         What the process gives the core
#   sessions/     Sessions, and their shares of memory
#   allocation/   Which pages and ids are handed out
#   locks/        The lock table and callbacks
#   transactions/ Open updates, and their waits
#   admission/    Which updates wait when the server cannot take them all
#   claims/       Claims and check-outs
#   watches/      Watches
#   revisions/    Making and comparing revisions
#   rights/       What limited accounts may do, and the owners of pages
#   commit/       From a commit's request to its acknowledgement
#   requests/     What each request does, by subject. requests.hpp is their table
#   ./            The core itself: messages, turns and status
strake_library(strake_core strake_coherence strake_net nlohmann_json::nlohmann_json)
file(GLOB parts CONFIGURE_DEPENDS */*.cpp)
target_sources(strake_core PRIVATE ${parts})
