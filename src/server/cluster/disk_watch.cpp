#include "cluster/disk_watch.hpp"

#include "store/log/segments.hpp"
#include "store/pages/page_file.hpp"

namespace strake::cluster {
namespace {

constexpr std::size_t fewest_forces = 4;
constexpr int slow_ratio = 10;
// A disk that has had nothing to do for this long gets the benefit of the doubt.
constexpr Duration memory_of_forces = 5s;
constexpr Duration probe_interval = 200ms;

// Reads a block of the pages, and gives the free space, or nothing if the whole disk fails.
std::optional<std::uint64_t> touch(Disk& disk, Store& store) {
  using namespace storage;
  // This stops the member, which would otherwise come back on an old disk at its next start.
  if (const auto folder = disk.displaced_folder()) {
    throw DiskError(disk.path(*folder) +
                    " was mounted over or replaced while it was in use. Start the member again");
  }
  try {
    if (!store.replica().pages().disk_works()) return std::nullopt;
    return std::min(disk.free_bytes(PageFile::folder), disk.free_bytes(Segments::folder));
  } catch (const DiskError&) {
    return std::nullopt;
  }
}

}  // namespace

void DiskWatch::on_opened() { force_wanted_ = mark_wanted_ = cleaning_wanted_ = never; }

void DiskWatch::heartbeat(Store& store, Time now) {
  if (was_paused(now)) {
    for (Time* wanted : {&force_wanted_, &mark_wanted_, &read_wanted_, &cleaning_wanted_}) {
      if (*wanted != never) *wanted = now;
    }
  }
  beat_ = now;
  const StoreStatus before = std::exchange(seen_, store.status());
  full_ = seen_.disk_full;
  const bool stuck = seen_.backlog_bytes >= std::max(seen_.backlog_limit, before.backlog_bytes) &&
                     seen_.page_bytes_written == before.page_bytes_written && !full_;
  cleaning_wanted_ = stuck ? std::min(cleaning_wanted_, now) : never;
  if (read_wanted_ == never && now >= next_probe_) probe(store, now);
}

void DiskWatch::probe(Store& store, Time now) {
  read_wanted_ = now;
  parts_.jobs.run(
      owner_, [&disk = disk_, &store] { return touch(disk, store); },
      [this](std::optional<std::uint64_t> free_bytes, Time ended) {
        free_bytes_ = free_bytes.value_or(0);
        failed_probes_ = free_bytes ? 0 : failed_probes_ + 1;
        read_wanted_ = never;
        next_probe_ = ended + probe_interval;
      });
}

void DiskWatch::note_work(const storage::LogPipeline& log, Time now) {
  force_wanted_ = log.waits_for_force() ? std::min(force_wanted_, now) : never;
  mark_wanted_ = log.waits_for_mark() ? std::min(mark_wanted_, now) : never;
}

void DiskWatch::on_forced(Time now) {
  if (force_wanted_ == never) return;
  const Duration took = std::max<Duration>(now - std::exchange(force_wanted_, never), 1us);
  if (force_time(now) == Duration{} ||
      std::min(took, forces_.back().took) < parts_.settings.slow_force) {
    forces_.clear();
  }
  forces_.push_back({now, took});
  while (is_a_spell(1)) forces_.pop_front();
}

// Whether the forces from `first` on are enough to judge the disk by.
bool DiskWatch::is_a_spell(std::size_t first) const {
  return forces_.size() >= first + fewest_forces &&
         forces_.back().ended >= forces_[first].ended + parts_.settings.longest_stall;
}

Duration DiskWatch::force_time(Time now) const {
  if (forces_.empty() || now >= forces_.back().ended + memory_of_forces) return {};
  return std::ranges::min(forces_, {}, &Force::took).took;
}

// The whole process has stood still, which is no fault of the disk's.
bool DiskWatch::was_paused(Time now) const {
  return now - parts_.settings.longest_stall / 2 >= beat_;
}

// The pages get longer, since their disk is meant to be kept busy.
bool DiskWatch::frozen(Time now) const {
  if (was_paused(now)) return false;
  const Duration stall = parts_.settings.longest_stall;
  return now - stall >= std::min(force_wanted_, mark_wanted_) ||
         now - 3 * stall >= std::min(read_wanted_, cleaning_wanted_);
}

Trouble DiskWatch::trouble(Time now) const {
  if (frozen(now)) return Trouble::disk_frozen;
  if (failed_probes_ > parts_.settings.longest_stall / probe_interval) return Trouble::disk_failed;
  const Duration own = force_time(now);
  const auto far_quicker = [&](const Report& report) {
    return report.force_time > Duration{} && report.force_time <= own / slow_ratio;
  };
  if (is_a_spell(0) && !parts_.others(now, far_quicker).empty()) return Trouble::disk_slow;
  const auto far_roomier = [&](const Report& report) { return report.room / 2 > free_bytes_; };
  // A successor could commit no more than it and the third have room for.
  const bool worst = parts_.others(now, far_roomier).size() == full_cluster - 1;
  return full_ && worst ? Trouble::disk_full : Trouble::none;
}

}  // namespace strake::cluster
