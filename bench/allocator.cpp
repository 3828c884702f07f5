// jemalloc's settings. Thousands of caches are read at random, so huge pages save part of each
// miss. Giving memory back interrupts every core, so that is not done during a run. Any free
// block may be split, however large.
extern "C" {
const char* malloc_conf =
    "thp:always,metadata_thp:auto,dirty_decay_ms:-1,lg_extent_max_active_fit:64";
}
