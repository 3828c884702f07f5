#pragma once
#include <functional>
#include <thread>

namespace strake::net {

// The CPUs that this process may run on.
[[nodiscard]] unsigned usable_cpus();

// Starts a thread that shows as `name`, of at most 15 bytes, and leaves signals to other threads.
[[nodiscard]] std::jthread start_thread(const char* name, std::function<void()> body);

}  // namespace strake::net
