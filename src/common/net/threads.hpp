#pragma once
#include <functional>
#include <thread>

namespace strake::net {

// How many CPUs this thread may run on. Zero if the system will not say.
[[nodiscard]] std::size_t usable_cpus();

// Starts a thread that shows as `name`, of at most 15 bytes, and leaves signals to other threads.
[[nodiscard]] std::jthread start_thread(const char* name, std::function<void()> body);

}  // namespace strake::net
