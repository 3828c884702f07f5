#pragma once
#include <optional>

#include "base/time.hpp"

namespace strake::client {

// Which of a transaction's misses a guess went with, or that it filled a gap among references that
// were mostly cached. They pay very differently.
enum class Miss : std::uint8_t { first, later, prefetch, gap };

// What a client remembers of a page that it does not track, from the last time that the page came.
enum class Past : std::uint8_t {
  unknown,
  seen_once,
  unchanged,          // Since the time before that.
  came_back_quickly,  // But it had changed.
  in_vain,            // Keeping it was of no use, or would have been.
  proven,             // It was kept, and used again.
};
inline constexpr std::size_t kinds_of_past = static_cast<std::size_t>(Past::proven) + 1;

// A page in a reply costs about as much as this many notices.
inline constexpr int notices_for_a_page = 8;

// How a cached copy has lately been used and changed. It steers costs, never answers.
struct Usage {
  Time counting_since = Time::min();
  Time busy_until = Time::min();
  Time asked_to_retain = Time::min();
  Time asked_to_narrow = Time::min();
  // A bit for each serial, modulo 64, that a narrow copy has lately lacked, and since when.
  std::uint64_t lacked = 0;
  std::uint64_t lacked_twice = 0;
  Time lacked_since = Time::min();
  // A bit for each serial, modulo 64, that the copy knew and that has changed since it was wanted.
  std::uint64_t changed = 0;
  // The round of Newcomers in which it came, until it is `proven` by a use in a later one.
  std::uint32_t on_trial_since = 0;
  bool proven = false;
  Past past = Past::unknown;        // When that trial began.
  std::uint8_t paid_notices = 0;    // What its uses have saved would pay for this many more.
  std::uint8_t recent_changes = 0;  // Since `counting_since`.
  std::uint8_t unheeded = 0;        // Changes since its last use.
  std::uint8_t quiet_uses = 0;      // Since its last change, or the last request to retain it.
  std::uint8_t credit = 0;          // Uses, less the changes to what it knew.
  std::uint8_t refusals = 0;        // To retain it, in a row.
  std::uint8_t early_recalls = 0;   // In a row, each after too few uses to pay for it.
  std::uint8_t strays = 0;          // Notices of nothing that it has read, since it was narrowed.
  bool read_more = false;           // The open transaction has fetched objects that are new to it.
  bool to_narrow = false;
  bool recalled = false;  // And its change is yet to come.
  bool to_retain = false;
  bool to_untrack = false;
  std::optional<Miss> guessed;  // Until it is first used.

  [[nodiscard]] bool has_lately_changed(Time now) const {
    return counting_since >= now - std::chrono::seconds(3);
  }
  // Whether others change it at least twice a second.
  [[nodiscard]] bool is_changing(Time now) const {
    return now < busy_until || (has_lately_changed(now) && recent_changes >= 2);
  }
};

}  // namespace strake::client
