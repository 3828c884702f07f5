#include "store/new_history.hpp"

#include <limits>
#include <random>

#include <fmt/core.h>

#include "store/state/root.hpp"

namespace strake {
namespace {

void log_extents(Store& store, Disk& disk, std::span<const ExtentRecord> records) {
  const auto flush_all = [&] {
    while (store.flush()) {
    }
  };
  for (const ExtentRecord& record : records) {
    while (store.admit({}) != Admission::granted) {
      flush_all();
      if (!store.maintain() && store.admit({}) != Admission::granted) {
        throw StorageFull(fmt::format("{} has no room. Free some space", disk.path("")));
      }
    }
    store.append_extent(record.index, record.extent);
  }
  flush_all();
  store.record_log_end();
}

}  // namespace

std::vector<ExtentRecord> draw_ids(std::span<const Extent> extents, std::uint64_t seed) {
  std::mt19937_64 random(seed);
  const auto between = [&](Serial least, Serial most) {
    return std::uniform_int_distribution<Serial>(least, most)(random);
  };
  std::vector<ExtentRecord> records;
  for (ExtentIndex index = 0; index < extents.size(); ++index) {
    Extent extent = extents[index];
    if (index == 0) {
      extent.next_serial = between(least_drawn_origin, most_drawn_origin);
    } else if (index == 1) {
      extent.next_serial = first_shared_serial + extents.size();  // For is_foreign().
    } else if (!is_system(extent.file)) {
      // Most of the serials are left for this history, and for those that start from it.
      const Serial left = std::numeric_limits<Serial>::max() - extent.next_serial;
      extent.next_serial += between(left / 256, left / 8);
    } else {
      continue;
    }
    records.push_back({index, extent});
  }
  return records;
}

void begin_new_history(Disk& disk, const StoreOptions& options) {
  {
    Store store(disk, options, disk.random());
    log_extents(store, disk, draw_ids(store.recovered_extents(), disk.random()));
  }
  storage::Root root = storage::read_root(disk);
  root.later_history = disk.random();
  storage::write_root(*storage::open_existing(disk, storage::root_name), root);
}

}  // namespace strake
