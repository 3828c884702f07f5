// jemalloc's settings for Strake's programs. Their heaps are gigabytes of pages that are read at
// random, so huge pages save most of the cost of a cache miss. Giving memory back interrupts every
// core, so that is left to a background thread, and not hurried.
extern "C" {
const char* malloc_conf =
    "thp:always,metadata_thp:auto,background_thread:true,dirty_decay_ms:30000";
}
