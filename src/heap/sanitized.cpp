#include "heap/ready_memory.hpp"

// Sanitizers bring their own allocator.
void strake::heap::keep_memory_ready() {}
