#pragma once
#include <functional>

namespace strake::sim {

// If set, it runs before a thread takes a latch, and may suspend that thread.
inline std::function<void()> before_latch;  // NOLINT(*-avoid-non-const-global-variables)

}  // namespace strake::sim
