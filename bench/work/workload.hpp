#pragma once
#include <array>
#include <chrono>
#include <cstdint>

#include "bench/model/shape.hpp"

namespace strake::bench {

using Clock = std::chrono::steady_clock;
using Duration = Clock::duration;

template <class Rep, class Period>
[[nodiscard]] double seconds_in(std::chrono::duration<Rep, Period> duration) {
  return std::chrono::duration<double>(duration).count();
}
[[nodiscard]] inline Duration from_seconds(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

enum class Profile : std::uint8_t {
  yard,
  storm,
  stall,
  morning,
  shift,
  share,
  roam,
  spatial,
  keys,
  tangle,
  refit,
  review,
  reissue
};
inline constexpr std::array profile_names{"yard",  "storm",  "stall",   "morning", "shift",
                                          "share", "roam",   "spatial", "keys",    "tangle",
                                          "refit", "review", "reissue"};

[[nodiscard]] inline const char* name_of(Profile profile) {
  return profile_names.at(static_cast<std::size_t>(profile));
}

[[nodiscard]] inline Model model_of(Profile profile) {
  switch (profile) {
    case Profile::share: return Model::share;
    case Profile::roam: return Model::roam;
    case Profile::spatial: return Model::spatial;
    case Profile::keys: return Model::keys;
    case Profile::tangle: return Model::tangle;
    case Profile::refit: return Model::refit;
    case Profile::reissue: return Model::reissue;
    default: return Model::yard;
  }
}

// A client and its teammates.
inline constexpr std::uint32_t team_size = 10;
// Where crews share their areas, this many consecutive clients are one.
inline constexpr std::uint32_t crew_size = 5;
[[nodiscard]] inline bool has_crews(Model model) {
  return model != Model::yard && model != Model::share;
}

// What a client does. Engineers view and edit; the others each have one job.
enum class Role : std::uint8_t {
  engineer,
  thinker,    // Keeps an update transaction open.
  librarian,  // Changes catalogue pages that most clients hold.
  importer,   // Saves 10,000 objects at once.
  latecomer,  // Connects with an empty cache, and opens its work.
};

// Clients are numbered across all machines, engineers first.
using ClientNumber = std::uint32_t;

inline constexpr std::uint32_t peak_clients = 2000;
inline constexpr double peak_views = 30'000;
inline constexpr double peak_edits = 4000;
inline constexpr std::size_t client_cache_bytes = std::size_t{8} << 20;

// All that decides which transactions are offered, and when. Times count from the warm-up's start.
// The parts of a run compare every field, in run/meeting.cpp.
struct Workload {
  Profile profile = Profile::yard;
  std::uint32_t engineers = peak_clients;
  double load = 1;  // A multiple of peak, shared among the engineers.
  std::uint32_t warmup_seconds = 5;
  std::uint32_t seconds = 30;
  std::uint64_t seed = 0;
  std::uint32_t checks = 3;
  double check_rate = 100'000;  // Objects a second for each check. Zero is no limit.

  // Departures from the profiles. Zero is none.
  double hot_set_seconds = 0;     // Another page becomes the hot one this often.
  double far_ms = 0;              // The round trip of every tenth engineer.
  double drift = 0;               // Objects a second by which each home area moves.
  double burst = 0;               // For one second in ten, arrivals are this many times as dense.
  bool uniform = false;           // Every run is drawn from the whole model.
  double view_share = 1;          // Of the views, only so many are offered. All edits are.
  double large_save_seconds = 0;  // An importer saves this often.
  bool watch = false;  // Each client watches the top assemblies, and the blocks of its home.

  [[nodiscard]] Duration start() const {
    return std::chrono::seconds(profile == Profile::morning ? 0 : warmup_seconds);
  }
  [[nodiscard]] Duration end() const { return start() + std::chrono::seconds(seconds); }

  [[nodiscard]] bool works_in_zones() const {
    return profile == Profile::refit || profile == Profile::review;
  }

  [[nodiscard]] std::uint32_t thinkers() const {
    return profile == Profile::stall ? (engineers * 300 + peak_clients - 1) / peak_clients : 0;
  }
  [[nodiscard]] std::uint32_t clients() const {
    return engineers + thinkers() + (profile == Profile::storm ? 1 : 0) +
           (large_save_seconds > 0 ? 1 : 0);
  }
  // Those of `engineers` who are no latecomers, and so share the load.
  [[nodiscard]] std::uint32_t engineers_at_work() const {
    return profile == Profile::shift ? engineers / 16 * 4 + std::min(engineers % 16, 4U)
                                     : engineers;
  }
  [[nodiscard]] Role role(ClientNumber client) const {
    if (client < engineers) {
      return profile == Profile::shift && client % 16 >= 4 ? Role::latecomer : Role::engineer;
    }
    if (client < engineers + thinkers()) return Role::thinker;
    return profile == Profile::storm && client == engineers ? Role::librarian : Role::importer;
  }
  [[nodiscard]] bool is_far(ClientNumber client) const {
    return far_ms > 0 && client < engineers && client % 10 == 9;
  }

  // The share of a client's transactions that use the hot page, if that is `overall` for all.
  [[nodiscard]] double hot_share(ClientNumber client, double overall) const {
    if (profile == Profile::storm) return overall;
    return client % 4 == 3 ? 0 : overall * 4 / 3;
  }
};

}  // namespace strake::bench
