// The rules that share a disk between the log and the cleaner, on a model of a cloud volume.
#include <deque>
#include <list>
#include <random>

#include <gtest/gtest.h>

#include "store/commit/flush_pace.hpp"
#include "store/maintenance/give_way.hpp"
#include "store/maintenance/pacer.hpp"

namespace strake::storage {
namespace {

using namespace std::chrono_literals;

constexpr Duration tick = 100us;
constexpr std::int64_t mb = 1'000'000;

// Takes so many writes and bytes in each tenth of a second, in the order of their arrival.
class CappedDisk {
 public:
  static constexpr std::int64_t largest_write = 1280 << 10;
  // Its writes go one after another.
  struct Job {
    std::deque<std::int64_t> writes;
    Time done;
    bool queued = false;

    void add(std::int64_t bytes) {
      for (; bytes > 0; bytes -= largest_write) writes.push_back(std::min(bytes, largest_write));
    }
    void add_journal_entry() { writes.insert(writes.end(), {16 << 10, 4 << 10}); }
    [[nodiscard]] bool idle(Time now) const { return writes.empty() && now >= done; }
  };

  void submit(Job& job, Time now) {
    if (job.queued || job.writes.empty() || now < job.done) return;
    job.queued = true;
    queue_.push_back(&job);
  }

  void run(Time now) {
    if (now >= refill_) {
      refill_ = now + 100ms;
      writes_left_ = writes_per_second / 10;
      bytes_left_ = std::min<std::int64_t>(bytes_left_, largest_write) + bytes_per_second / 10;
    }
    for (; !queue_.empty(); queue_.pop_front()) {
      Job& job = *queue_.front();
      const std::int64_t bytes = job.writes.front();
      if (writes_left_ == 0 || bytes > bytes_left_) return;
      --writes_left_;
      bytes_left_ -= bytes;
      busy_until_ = std::max(busy_until_, now) + 1ns * bytes * 2 / 3;
      job.done = busy_until_ + 400us;
      job.writes.pop_front();
      job.queued = false;
    }
  }

  std::int64_t writes_per_second = 500;
  std::int64_t bytes_per_second = 200 * mb;

 private:
  std::deque<Job*> queue_;
  Time refill_;
  Time busy_until_;
  std::int64_t writes_left_ = 0;
  std::int64_t bytes_left_ = 0;
};

// 4,000 commits of 20 KB a second, each to a few pages. One in 170 is to the same object, and so
// must wait until the last of those is durable.
class OnACappedDisk : public testing::Test {
 protected:
  static constexpr std::uint64_t target = 2147 * mb;
  static constexpr std::uint64_t slack = 400 * mb;
  static constexpr std::int64_t commit_bytes = 20'300;
  static constexpr std::int64_t page_bytes = 7600;
  static constexpr std::size_t page_count = 450'000;

  void run_for(Duration span) {
    for (const Time end = now + span; now < end; now += tick) {
      offer();
      move_log();
      for (Cleaner& cleaner : cleaners) clean(cleaner);
      keep_up();
      disk.run(now);
      longest_backlog = std::max(longest_backlog, backlog.weight());
    }
  }

  // Since the last call.
  struct Waits {
    Duration p99;
    Duration longest;
  };
  Waits take_waits() {
    std::ranges::sort(waits);
    const auto at = [&](std::size_t percent) { return waits[(waits.size() - 1) * percent / 100]; };
    const Waits result{at(99), at(100)};
    waits.clear();
    return result;
  }

  CappedDisk disk;
  bool log_grows = false;  // Then each force takes an entry in the file system's journal.
  std::uint64_t longest_backlog = 0;

  struct Cleaner {
    CappedDisk::Job job;
    std::optional<Backlog::Batch> batch;
    std::int64_t unforeseen = 0;
  };

  void offer() {
    for (; next_arrival <= now;
         next_arrival += std::chrono::duration_cast<Duration>(250us * gaps(random))) {
      (random() % 170 == 0 ? contending : queued).push_back(now);
    }
  }

  void move_log() {
    disk.submit(log, now);
    if (!log.idle(now)) return;
    if (!group.empty()) end_group();
    if (now < pace.next_force() || queued.empty()) return;
    group = std::exchange(queued, {});
    if (!contending.empty()) {
      group.push_back(contending.front());
      contending.pop_front();
    }
    pace.on_force(group_began = now);
    log.add(commit_bytes * std::ssize(group));
    if (log_grows) log.add_journal_entry();
    log.add_journal_entry();  // The mark.
  }

  void end_group() {
    pace.note(now - group_began, now);
    pacer.note_disk(pace.disk_state(now).slow);
    give_way.note_log(pace.disk_state(now).stalling);
    Backlog::Entry entry{.weight = group.size() * (commit_bytes + 800)};
    for (const Time began : std::exchange(group, {})) {
      waits.push_back(now - began);
      for (std::uint64_t left = 7 + ++commits % 2; left > 0; --left) {
        const auto page = static_cast<PageId>(random() % page_count);
        if (std::exchange(heads[page], commits) == bases[page]) entry.dirtied += page_bytes;
        entry.changes.push_back({page, commits});
      }
    }
    backlog.add(std::move(entry));
  }

  void clean(Cleaner& cleaner) {
    disk.submit(cleaner.job, now);
    if (!cleaner.job.idle(now)) return;
    if (cleaner.batch) backlog.hand_back(*std::exchange(cleaner.batch, {}), /*cleaned=*/true);
    folded += std::exchange(cleaner.unforeseen, 0);
    give_way.update(slack, /*urgent=*/false, now);
    if (pacer.allows(target, folded, give_way.debt()) && !give_way.now()) {
      cleaner.batch = backlog.take(pacer.write_size() / bytes_per_change + 1);
    }
    cleaner.job.done = now + 10ms;
    if (!cleaner.batch) return;
    std::int64_t bytes = 0;
    for (const auto [page, commit] : cleaner.batch->changes) {
      if (bases[page] < commit) bytes += page_bytes;
      if (bases[page] < commit) bases[page] = heads[page];
    }
    bytes_per_change = (3 * bytes_per_change + bytes / cleaner.batch->changes.size()) / 4 + 1;
    folded += pacer.write_size();
    cleaner.unforeseen = bytes - static_cast<std::int64_t>(pacer.write_size());
    cleaner.job.done = now + 2ns * bytes;
    cleaner.job.add(bytes);
    cleaner.job.add(bytes / 10);  // For compaction.
  }

  // Checkpoints and the like.
  void keep_up() {
    disk.submit(upkeep, now);
    if (!upkeep.idle(now) || now.time_since_epoch() % 500ms != 0ms) return;
    for (int i = 0; i < 7; ++i) upkeep.add_journal_entry();
  }

  Time now{1h};
  // NOLINTNEXTLINE(cert-msc32-c,cert-msc51-cpp): the test must repeat.
  std::mt19937_64 random{1};
  std::exponential_distribution<double> gaps;
  Time next_arrival = now;
  std::deque<Time> queued;
  std::deque<Time> contending;
  std::deque<Time> group;
  Time group_began;
  std::vector<Duration> waits;
  CommitNumber commits = 0;
  std::vector<CommitNumber> heads = std::vector<CommitNumber>(page_count);
  std::vector<CommitNumber> bases = heads;
  std::uint64_t folded = 0;
  std::uint64_t bytes_per_change = page_bytes;

  CappedDisk::Job log;
  CappedDisk::Job upkeep;
  std::array<Cleaner, 4> cleaners;
  FlushPace pace;
  Reclaimer reclaimer{0};
  Backlog backlog{{}, reclaimer};
  Pacer pacer{StoreOptions(), backlog};
  GiveWay give_way{backlog};
};

TEST_F(OnACappedDisk, CommitsStayQuickWhileTheLogGrowsAndAfterwards) {
  run_for(15s);
  take_waits();
  for (const bool grows : {true, false}) {
    log_grows = grows;
    run_for(75s);
    const Waits waited = take_waits();
    EXPECT_LT(waited.p99, 75ms) << grows;
    EXPECT_LT(waited.longest, 500ms) << grows;
  }
  EXPECT_LT(longest_backlog, target + slack);
}

TEST_F(OnACappedDisk, ALongerBacklogMakesUpForATenthFewerBytes) {
  disk.bytes_per_second = 180 * mb;
  run_for(15s);
  take_waits();
  run_for(150s);
  const Waits waited = take_waits();
  EXPECT_LT(waited.p99, 75ms);
  EXPECT_LT(waited.longest, 500ms);
  EXPECT_LT(longest_backlog, target + slack);
}

}  // namespace
}  // namespace strake::storage
