// KD1: splits keep up with a crowd that adds keys at one end of an index.
#include <deque>

#include <fmt/format.h>

#include "rules/stage.hpp"

namespace strake::sim {
namespace {

class BusyLeaf : public Stage {
 protected:
  BusyLeaf() : Stage({.store = {}}) {}
};

TEST_F(BusyLeaf, KD1IsNotLeftHalfSplitBehindACrowd) {
  constexpr int size = 150;
  constexpr int keys_each = 40;
  const IndexId index = a.db.update([](Transaction& txn) { return txn.create_index("log"); });
  const PageId first_leaf = static_cast<PageId>(index) + 1;
  std::deque<Actor> crowd;
  for (int i = 0; i < size; ++i) crowd.emplace_back(world, std::to_string(i));
  int next = 1'000'000;
  std::size_t sizes = 0;
  std::deque<Pending<void>> inserters;
  for (Actor& actor : crowd) {
    inserters.push_back(actor.start([&] {
      for (int i = 0; i < keys_each; ++i) {
        actor.db.update(
            [&](Transaction& txn) { txn.bind(index, fmt::format("{:<1000}", --next), p); });
        sizes += server.store().read(first_leaf, server.store().newest(), false).size();
      }
    }));
  }
  for (auto& inserter : inserters) inserter.get();
  EXPECT_LT(sizes / size / keys_each, 320 << 10);
}

// Everyone else who uses the leaf would wait with the split.
TEST_F(BusyLeaf, IsNotSplitWhileAReaderIsPastItsGrace) {
  const IndexId index = a.db.update([](Transaction& txn) { return txn.create_index("log"); });
  const auto key = [](int number) { return fmt::format("{:<500}", number); };
  a.db.update([&](Transaction& txn) { txn.bind(index, key(999), p); });
  Transaction slow = b.db.begin();
  EXPECT_EQ(slow.lookup(index, key(999)), p);
  set(slow, q, "1");
  b.exchange();  // The server learns of the key's lock.
  const Duration took = timed([&] {
    a.db.update([&](Transaction& txn) {
      for (int number = 500; number < 530; ++number) txn.bind(index, key(number), p);
    });
  });
  EXPECT_LT(took, 3 * settings.first_patience);
  EXPECT_NO_THROW(slow.commit());
  const PageId first_leaf = static_cast<PageId>(index) + 1;
  EXPECT_GT(server.store().read(first_leaf, server.store().newest(), false).size(), limits::page);
}

}  // namespace
}  // namespace strake::sim
