#pragma once
#include <functional>
#include <thread>

namespace strake::net {

// How many CPUs this thread can keep busy: those that it may run on, or fewer under a control
// group's quota. Zero if the system will not say.
[[nodiscard]] std::size_t cpu_share();

// Keeps the calling thread, and all that it starts, off one of its CPUs. It does nothing if they
// are few, or a quota limits them. Call it once, before there are other threads.
void set_cpu_aside();
[[nodiscard]] bool has_cpu_set_aside();
// Confines the calling thread to that CPU, if there is one.
void move_to_cpu_set_aside();

// Has each thread that is started from now on call `first` before its body.
void begin_threads_with(void (*first)());

// Starts a thread that shows as `name`, of at most 15 bytes, and leaves signals to other threads.
[[nodiscard]] std::jthread start_thread(const char* name, std::function<void()> body);

}  // namespace strake::net
