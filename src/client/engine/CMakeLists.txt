# From the bottom up:
#   connection/   Finding a server, and judging the link
#   cache/        Cached pages, what each is worth, and who has read them
#   prefetch/     What to ask for beyond a miss
#   session/      One session's messages
#   claims/       Claims and check-outs
#   ./            The client, which outlasts its sessions
#   reading/      The reading half of a transaction
#   writing/      The writing half, and the commit
strake_library(strake_client strake_protocol)
file(GLOB parts CONFIGURE_DEPENDS */*.cpp)
target_sources(strake_client PRIVATE ${parts})
