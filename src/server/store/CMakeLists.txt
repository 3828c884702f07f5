# From the bottom up:
#   disk/         The disk's interface, and the real one
#   log/          The log's files
#   pages/        Page images and their index
#   trail/        Who changed what, and when
#   state/        Checkpoints, and what they hold
#   recovery/     Opening a store, and telling whose it is
#   space/        Room on the disk
#   commit/       The log's pipeline, and pacing commits
#   maintenance/  Folding, compacting and scrubbing
#   replica/      A member's copy
#   ./            The store's interface, and its implementation
find_library(AIO_LIBRARY aio REQUIRED)
find_library(XXHASH_LIBRARY xxhash REQUIRED)
strake_library(strake_store strake_model fmt::fmt ${AIO_LIBRARY} ${XXHASH_LIBRARY})
file(GLOB parts CONFIGURE_DEPENDS */*.cpp)
target_sources(strake_store PRIVATE ${parts})
