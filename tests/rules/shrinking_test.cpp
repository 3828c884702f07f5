// A full cache keeps the objects that its program reads, rather than the pages that they came in.
#include <fmt/format.h>

#include "rules/traffic_stage.hpp"

namespace strake::sim {
namespace {

// The pages take one and a half times the cache, and what is read of them a third of it.
class Shrinking : public TrafficStage {
 protected:
  static std::string key(std::size_t number) { return fmt::format("{:012}", number); }

  Cost read_scattered_runs() {
    return cost_of(reader.db, [&] {
      for (std::size_t first = 0; first < ids.size(); first += 200) {
        View view = reader.db.begin_view();
        for (std::size_t i = first; i < first + 10; ++i) {
          EXPECT_EQ(view.lookup(index, key(i)), ids[i]);
          EXPECT_EQ(view.read(ids[i]).size(), 100);
        }
      }
    });
  }

  std::vector<ObjectId> ids = fill(new_file(), 20'000, 100);
  const IndexId index = a.db.update([&](Transaction& txn) {
    const IndexId made = txn.create_index("names");
    for (std::size_t i = 0; i < ids.size(); ++i) txn.bind(made, key(i), ids[i]);
    return made;
  });
  Actor reader{world, "reader", limits::mib};
};

TEST_F(Shrinking, WhatHasBeenReadIsNotSentAgain) {
  const Cost first = read_scattered_runs();
  EXPECT_LT(read_scattered_runs().bytes, first.bytes / 20);
}

TEST_F(Shrinking, WhatWasDroppedIsUnknownAndWhatWasKeptHearsOfChanges) {
  read_scattered_runs();
  b.db.update([&](Transaction& txn) {
    set(txn, ids[0], "new");
    txn.rebind(index, key(1), ids[1] = p);
  });
  reader.db.view([&](View& view) {
    EXPECT_EQ(get(view, ids[0]), "new");
    for (std::size_t i = 0; i < 200; ++i) {
      EXPECT_EQ(view.lookup(index, key(i)), ids[i]);
      EXPECT_TRUE(view.contains(ids[i]));
    }
  });
}

}  // namespace
}  // namespace strake::sim
