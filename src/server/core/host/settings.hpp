#pragma once
#include <algorithm>
#include <cstddef>
#include <functional>
#include <string>

#include "base/time.hpp"
#include "model/limits.hpp"
#include "model/lineage.hpp"

namespace strake::core {

using namespace std::chrono_literals;

struct Parts;

struct Settings {
  std::string signing_key;  // Secret, and the same in every epoch.
  std::string tls_key{};    // Secret, and the same in every generation.
  Lineage lineage{};
  std::function<bool()> is_serving_quorum{};  // As in CopyState. Never, if it is empty.
  // Whether the store follows a primary's log. Only sessions that prefer a standby then open.
  bool on_standby = false;

  Duration read_lease = 500ms;
  Duration session_lease = 8s;
  // Whether the read leases of earlier epochs are known to have ended. If not, commits outwait
  // them.
  bool old_leases_ended = false;

  // How long a lock is safe from being overruled. It doubles with each retry of its holder.
  Duration first_patience = 30ms;
  Duration longest_patience = 900ms;

  // A client whose round trip is this long is far. Near ones are spared waiting for it.
  Duration far = 10ms;
  // A certifier that has waited this long lets new readers pass, until those that it awaits are
  // done.
  Duration longest_bar = 4ms;

  // How long a writer waits for an update that only expects to read the object, beyond a round
  // trip.
  Duration patience_for_expected = 4ms;

  // At least so many updates may be at work at once. More may while, on average, no more than
  // `usual_queue` messages wait for the core.
  std::size_t least_window = 48;
  std::size_t usual_queue = 8;

  // So many stalled updates jam a page, and new ones then wait in line. While fewer than `flowing`
  // are stalled, a few start in each turn of the timer. Otherwise one does after each `creep`.
  std::size_t jam = 64;
  std::size_t flowing = 32;
  std::size_t starts_per_turn = 4;
  Duration creep = 2ms;

  // How long another session's write counts against retaining its page's neighbours.
  Duration neighbourhood_unrest = 10s;
  // For a session that has taken this long to answer a callback, any such write counts for a
  // minute.
  Duration slow_answer = 50ms;

  // Callbacks for a page in more than `callback_burst` caches go out in bursts of that size.
  std::size_t callback_burst = 24;
  Duration callback_interval = 1ms;

  // A transaction with this many locks goes on to lock whole files, and then the database.
  std::size_t locks_before_files = 8192;
  std::size_t locks_before_database = 65536;
  std::size_t locked_ranges = std::size_t{4} << 20;         // For each session.
  std::size_t waiting_requests = limits::waiting_requests;  // Likewise.

  // A transaction lets others run after so many locks or callbacks.
  std::size_t steps_per_turn = 16384;

  // Watchers hear of a commit within an interval, in which all together get about `watch_notes`.
  // The rest of the promised fifth of a second is for a busy server to send the news.
  Duration watch_interval = 150ms;
  std::size_t watch_notes = std::size_t{1} << 20;
  std::size_t early_news = 4096;  // Messages in an interval, for watches that want them sooner.
  std::size_t watched = std::size_t{4} << 20;  // Files and ranges of objects, in all watches.

  std::size_t sessions = 65536;
  // For locks, claims, transactions and waiting requests: each session's own, and a common pool.
  std::size_t session_share = 256 * limits::kib;
  std::size_t session_pool = 2048 * limits::mib;
  std::size_t fences = std::size_t{4} << 20;         // That one account puts on others' ids.
  std::size_t tracked_runs = std::size_t{16} << 20;  // Of 64 pages, in all caches together.
  std::size_t unseen_changes = 4096;  // For each session. Past that, its copies are dropped.
  std::size_t contested_objects = 1024;
  // Replies that keep this much in all take no further pages, past a MiB each.
  std::size_t waiting_image_bytes = 256 * limits::mib;
  std::size_t waiting_redo_bytes = 512 * limits::mib;
  // Past this much of that, large commits take turns to arrive.
  std::size_t large_commit_room = 256 * limits::mib;
  // A large commit that takes longer than this for each part gives its room to those who need it.
  Duration part_pace = 1s;
  // A try at admission looks at every page, so a wide commit waits longer between tries.
  Duration retry_per_page = 4us;
  // New commits are refused while one has waited this long for the store.
  Duration longest_throttle = 1s;

  // The simulator looks at the core with this after each event.
  std::function<void(const Parts&, Time)> inspect{};

  // How long the server honours a read lease, allowing for clocks that differ in rate.
  [[nodiscard]] Duration read_lease_with_margin() const { return read_lease + read_lease / 20; }
};

// Turns begin at half of the room or sooner, so that the commit whose turn it is has room to end.
[[nodiscard]] inline Settings with_room_for_commits(Settings settings, std::size_t memory_bytes) {
  settings.large_commit_room = memory_bytes / 8;
  settings.waiting_redo_bytes =
      std::max(settings.waiting_redo_bytes, 2 * settings.large_commit_room);
  return settings;
}

}  // namespace strake::core
