// A crowd reads the 40 objects of one page, a few of them far more than the rest. One edit in nine
// writes the object that it has read, and any client may be that writer.
#include <cmath>
#include <deque>

#include "rules/stage.hpp"

namespace strake::sim {
namespace {

class HotPage : public Stage {
 protected:
  static constexpr Duration force = 8ms;

  HotPage() : Stage({.store = {}}) {}

  // Edits arrive at random, and each client runs its own in turn. The disk stalls after a second.
  void run(int edits_a_second, Duration span, Duration stall = {}) {
    std::deque<Actor> crowd;
    while (crowd.size() < clients) crowd.emplace_back(world, std::to_string(crowd.size()));
    start_ = now() + moment * (clients + 1);
    std::vector<Pending<void>> loops;
    loops.reserve(clients);
    for (std::size_t i = 0; i < clients; ++i) {
      loops.push_back(
          crowd[i].start([&, i] { work(crowd[i], i, 1.0s * clients / edits_a_second, span); }));
    }
    server.before_disk = [&](const SimDisk::Operation& operation) {
      const Duration stalled = now() - start_ - 1s;
      if (operation.kind == SimDisk::Operation::Kind::force)
        pass(stalled >= 0s && stalled < stall ? stall - stalled : force);
      return false;
    };
    for (auto& loop : loops) loop.get();
    server.before_disk = nullptr;
  }

  // Of the edits that were due `from` the start or later.
  [[nodiscard]] Duration p99_of_readers(Duration from) const {
    std::vector<Duration> waits;
    for (const auto& [due, took] : readers_) {
      if (due >= from) waits.push_back(took);
    }
    std::ranges::sort(waits);
    return waits.at(waits.size() * 99 / 100);
  }

 private:
  static constexpr std::size_t clients = 600;
  static constexpr std::size_t hot = 40;

  void work(Actor& actor, std::size_t number, std::chrono::duration<double> pace, Duration span) {
    Dice dice(number);
    const auto unit = [&] { return static_cast<double>(dice.below(1 << 20) + 1) / (1 << 20); };
    const auto around = [&](std::chrono::duration<double> mean) {
      return std::chrono::duration_cast<Duration>(mean * -std::log(unit()));
    };
    for (Duration due = around(pace); due < span; due += around(pace)) {
      pass(std::max(start_ + due - now(), Duration{}));
      const bool writes = dice.below(9) == 0;
      const ObjectId read = ids_.at(std::lround(std::pow(2.0 * hot, unit()) / 2) - 1);
      actor.db.update([&](Transaction& txn) {
        const std::string seen = get(txn, read);
        pass(around(300us));
        set(txn, writes ? read : ids_[hot + number], seen);
      });
      if (!writes) readers_.emplace_back(due, now() - start_ - due);
    }
  }

  // The hot objects, and then one for each client.
  const std::vector<ObjectId> ids_ = c.db.update([&](Transaction& txn) {
    const FileId area = txn.create_file("area");
    std::vector<ObjectId> made;
    while (made.size() < hot + clients) {
      const FileId home = made.size() < hot ? area : txn.create_file(std::to_string(made.size()));
      made.push_back(txn.create(home, bytes_of("0")));
    }
    return made;
  });
  Duration start_{};
  std::vector<std::pair<Duration, Duration>> readers_;  // When each was due, and its wait.
};

// The hottest object is written 100 times a second, and could be 120 times. That leaves no turns to
// waste on clients that wrote it last time, and now only read it.
TEST_F(HotPage, TakesAWriteOfItsHottestObjectInNearlyEveryForce) {
  run(3600, 4s);
  EXPECT_LT(p99_of_readers(1s), 12 * force);
}

TEST_F(HotPage, WorksOffAStallWithinTwiceItsLength) {
  run(900, 5s, 1s);
  EXPECT_LT(p99_of_readers(4s), 6 * force);
}

}  // namespace
}  // namespace strake::sim
