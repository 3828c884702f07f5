// Updates that stay open cannot keep others from starting, however many they are.
#include <deque>

#include "core/admission/window.hpp"
#include "rules/stage.hpp"

namespace strake::sim {
namespace {

class OpenUpdates : public Stage {
 protected:
  OpenUpdates() : Stage(with_few_seats()) {}

  static constexpr std::size_t count = 500;
  const std::vector<ObjectId> ids = b.db.update([this](Transaction& txn) {
    std::vector<ObjectId> made(count);
    for (ObjectId& id : made) id = txn.create(file, bytes_of(std::string(1500, '0')));
    return made;
  });

 private:
  static ServerOptions with_few_seats() {
    ServerOptions options{.store = {}};
    options.core.least_window = 2;
    return options;
  }
};

TEST_F(OpenUpdates, OneThreadMayHoldMany) {
  std::deque<Transaction> open;
  Duration longest{};
  for (const ObjectId id : ids) {
    Transaction& txn = open.emplace_back(a.db.begin());
    longest = std::max(longest, timed([&] { std::ignore = txn.read_for_update(id); }));
    set(txn, id, "1");
  }
  EXPECT_LT(longest, 2 * core::Window::era);
  for (Transaction& txn : open) txn.commit();
  EXPECT_EQ(truth(ids.back()), "1");
}

TEST_F(OpenUpdates, ThreadsMayWaitForEachOtherInsideThem) {
  std::size_t arrived = 0;
  std::deque<Pending<void>> threads;
  const Duration start = now() + count * moment;
  for (const ObjectId id : ids) {
    threads.push_back(a.start([&, id] {
      pass(start - now());
      a.db.update([&](Transaction& txn) {
        std::ignore = txn.read_for_update(id);
        ++arrived;
        while (arrived < count && now() < start + 2s) pass(moment);
        set(txn, id, "1");
      });
    }));
  }
  for (auto& thread : threads) thread.get();
  EXPECT_LT(now() - start, 1s);
  EXPECT_EQ(arrived, count);
}

}  // namespace
}  // namespace strake::sim
