#pragma once
#include <functional>
#include <thread>
#include <vector>

namespace strake::net {

using Cpus = std::vector<unsigned>;

// The CPUs that this thread may run on, beginning with the one that it is on. None if the
// system will not say.
[[nodiscard]] Cpus usable_cpus();
// How many of those it can keep busy, which a control group's quota may make fewer.
[[nodiscard]] std::size_t cpu_share();

// Has each thread that is started from now on call `first` before its body.
void begin_threads_with(void (*first)());

// Starts a thread that shows as `name`, of at most 15 bytes, and leaves signals to other threads.
// It keeps to `cpus`, if there are any.
[[nodiscard]] std::jthread start_thread(const char* name, std::function<void()> body,
                                        const Cpus& cpus = {});

}  // namespace strake::net
