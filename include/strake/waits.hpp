#pragma once
#include <chrono>
#include <cstdint>
#include <string>

namespace strake {

// Where the time of one view, or of one attempt at an update, went.
struct Waits {
  using Duration = std::chrono::nanoseconds;

  std::uint32_t reruns = 0;  // An update's earlier attempts, whose waits are not counted here.
  Duration reading{};     // For pages and their locks, and for any other answer but the commit's.
  Duration committing{};  // For the commit's answer.

  // The parts of those two that the server accounts for, if it committed. The rest went to the
  // network, to reading pages, and to waiting for the server's threads.
  Duration locks{};        // Other transactions held what it needed.
  Duration callbacks{};    // Other clients had yet to give up their cached copies.
  Duration room{};         // The server could not take its writes yet.
  Duration log{};          // Its writes were being made durable.
  std::string waited_for;  // Who caused its longest wait for a lock or a callback, if anyone did.
};

// Of the last view or update to end on this thread, on any connection.
[[nodiscard]] Waits last_waits();

}  // namespace strake
