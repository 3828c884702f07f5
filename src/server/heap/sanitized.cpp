#include "heap/ready_memory.hpp"

// Sanitizers bring their own allocator.
void strake::heap::use_own_settings(char** /*arguments*/) {}
void strake::heap::keep_memory_ready(std::uint64_t /*limit*/) {}
void strake::heap::stop_caching() {}
std::optional<strake::HeapUse> strake::heap::measure() { return std::nullopt; }
