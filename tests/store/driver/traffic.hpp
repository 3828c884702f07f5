#pragma once
#include "store/store.hpp"

namespace strake::driver {

struct Traffic {
  std::uint32_t pages = 570'000;
  double rate = 4000;         // Commits a second, each of about 20 KB over 8 pages.
  double read_rate = 20'000;  // Pages a second.
  int long_snapshots = 0;     // Staggered, each held for `snapshot_seconds`.
  double snapshot_seconds = 50;
  double scan_rate = 2800;  // Pages a second, from each.
  double seconds = 30;
};

// Both run the store's threads as a server does. This one fills `pages` pages as fast as it can.
void fill(Store& store, std::uint32_t pages);
// Prints a line of figures every few seconds.
void run(Store& store, const Traffic& traffic);

[[nodiscard]] double resident_mb();

}  // namespace strake::driver
