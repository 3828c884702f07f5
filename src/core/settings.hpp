#pragma once
#include <cstddef>
#include <string>

#include "base/time.hpp"
#include "model/limits.hpp"

namespace strake::core {

using namespace std::chrono_literals;

struct Settings {
  std::string signing_key;  // Secret, and the same in every epoch.

  Duration read_lease = 500ms;
  Duration session_lease = 8s;

  // How long a lock is safe from being overruled. It doubles with each retry of its holder.
  Duration first_patience = 30ms;
  Duration longest_patience = 900ms;

  // Callbacks for a page in more than `callback_burst` caches go out in bursts of that size.
  std::size_t callback_burst = 32;
  Duration callback_interval = 1ms;

  // A transaction with more page locks in a file locks the file; with more in all, the database.
  std::size_t page_locks_per_file = 8192;
  std::size_t page_locks = 65536;

  std::size_t sessions = 65536;
  std::size_t tracked_runs = std::size_t{16} << 20;  // Of 64 pages, in all caches together.
  std::size_t remembered_changes = std::size_t{128} << 10;
  std::size_t waiting_redo_bytes = 512 * limits::mib;
};

}  // namespace strake::core
