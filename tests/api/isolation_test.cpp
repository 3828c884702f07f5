#include <atomic>
#include <barrier>

#include "support/database_test.hpp"

namespace strake::test {
namespace {

using Step = std::function<void(Transaction&, int side)>;

// Each test runs with the two sides on one connection and on two, and with cold and warm caches.
class Isolation : public DatabaseTest, public testing::WithParamInterface<std::tuple<bool, bool>> {
 public:
  Database& side(int index) { return index == 0 || std::get<0>(GetParam()) ? db : other; }

  void warm(const Step& read) {
    for (int round = 0; std::get<1>(GetParam()) && round < 6; ++round) {
      side(round % 2).update([&](Transaction& tx) { read(tx, round % 2); });
    }
  }

  // Both sides read, and only then both write. Returns how many committed.
  int race(const Step& read, const Step& write) {
    warm(read);
    std::barrier have_read(2);
    std::atomic<int> committed = 0;
    in_parallel(2, [&](int index) {
      Transaction tx = side(index).begin();
      read(tx, index);
      have_read.arrive_and_wait();
      try {
        write(tx, index);
        tx.commit();
        ++committed;
      } catch (const Conflict& conflict) {
        EXPECT_TRUE(conflict.retryable());
      }
    });
    return committed;
  }

  void set_both(std::string_view value) {
    side(1).update([&](Transaction& tx) {
      for (const ObjectId id : pair) tx.write(id, bytes_of(value));
    });
  }

  // On different pages.
  std::array<ObjectId, 2> pair{create("0"), db.update([](Transaction& tx) {
                                 return tx.create(tx.create_file("more"), bytes_of("0"));
                               })};
  Step read_both = [this](Transaction& tx, int) {
    for (const ObjectId id : pair) tx.read(id);
  };
};

INSTANTIATE_TEST_SUITE_P(, Isolation, testing::Combine(testing::Bool(), testing::Bool()));

TEST_P(Isolation, NoDirtyRead) {
  warm(read_both);
  Transaction writer = side(1).begin();
  writer.write(pair[0], bytes_of("dirty"));
  EXPECT_EQ(text(db, pair[0]), "0");
  EXPECT_EQ(db.update([&](Transaction& tx) { return text(tx, pair[0]); }), "0");
}

TEST_P(Isolation, NoLostUpdate) {
  EXPECT_EQ(race(read_both, [&](Transaction& tx, int) { increment(tx, pair[0]); }), 1);
  EXPECT_EQ(text(other, pair[0]), "1");
}

TEST_P(Isolation, NoWriteSkew) {
  EXPECT_EQ(race(read_both, [&](Transaction& tx, int side) { increment(tx, pair.at(side)); }), 1);
}

TEST_P(Isolation, NoReadSkewInAView) {
  warm(read_both);
  View view = db.begin_view();
  EXPECT_EQ(text(view, pair[0]), "0");
  set_both("1");
  EXPECT_EQ(text(view, pair[1]), "0");
  EXPECT_EQ(text(view, pair[0]), "0");
  EXPECT_EQ(text(db, pair[1]), "1");
}

TEST_P(Isolation, AnOverruledReaderReadsOnButCannotWrite) {
  warm(read_both);
  Transaction tx = db.begin();
  EXPECT_EQ(text(tx, pair[0]), "0");
  set_both("1");
  EXPECT_EQ(text(tx, pair[1]), "0");
  const auto conflict = thrown<Conflict>([&] {
    increment(tx, pair[1]);
    tx.commit();
  });
  EXPECT_EQ(conflict.object(), pair[0]);
}

TEST_P(Isolation, NoStaleReadAfterAnAcknowledgement) {
  warm(read_both);
  for (int round = 1; round <= 100; ++round) {
    set(side(round % 2), pair[0], std::to_string(round));
    ASSERT_EQ(text(side(1 - (round % 2)), pair[0]), std::to_string(round));
  }
}

TEST_P(Isolation, H18AbsentNames) {
  const std::array names{"x", "y"};
  EXPECT_EQ(race([&](Transaction& tx, int side) { EXPECT_FALSE(tx.lookup(names.at(side))); },
                 [&](Transaction& tx, int side) { tx.bind(names.at(1 - side), pair[0]); }),
            1);
}

TEST_P(Isolation, H18OneFileName) {
  EXPECT_EQ(race([&](Transaction& tx, int) { EXPECT_FALSE(tx.file("new")); },
                 [&](Transaction& tx, int) {
                   try {
                     tx.create_file("new");
                   } catch (const AlreadyExists&) {
                     FAIL() << "it had read that the name was free";
                   }
                 }),
            1);
}

TEST_P(Isolation, H18EmptyScansOfAFile) {
  const FileId empty = db.update([](Transaction& tx) { return tx.create_file("empty"); });
  EXPECT_EQ(race([&](Transaction& tx, int) { EXPECT_EQ(tx.scan(empty).next(), nullptr); },
                 [&](Transaction& tx, int) { tx.create(empty, {}); }),
            1);
}

TEST_P(Isolation, H18EmptyRangesOfAnIndex) {
  const IndexId index = db.update([](Transaction& tx) { return tx.create_index("index"); });
  EXPECT_EQ(
      race([&](Transaction& tx, int) { EXPECT_FALSE(tx.scan(index, {"1", "5"}).next()); },
           [&](Transaction& tx, int side) { tx.bind(index, std::to_string(2 + side), pair[0]); }),
      1);
}

TEST_P(Isolation, DifferentNamesDoNotConflict) {
  EXPECT_EQ(race([&](Transaction& tx, int side) { tx.lookup(std::to_string(side)); },
                 [&](Transaction& tx, int side) { tx.bind(std::to_string(side), pair[0]); }),
            2);
}

using Contention = DatabaseTest;

TEST_F(Contention, H19EveryoneAddsToOneAssemblyWhileItsPageIsEdited) {
  constexpr int adders = 200;
  constexpr int editors = 40;
  const ObjectId assembly = create("0");
  std::vector<ObjectId> neighbours(editors);
  db.update([&](Transaction& tx) {
    for (ObjectId& id : neighbours) id = tx.create_near(assembly, bytes_of("0"));
  });

  std::barrier connected(adders + editors);
  std::atomic<int> edits = 0;
  in_parallel(adders + editors, [&](int index) {
    Database client = connect({.timeout = std::chrono::minutes(2)});
    connected.arrive_and_wait();
    client.update([&](Transaction& tx) {
      if (index < editors) ++edits;
      if (index >= editors) tx.create_near(assembly, bytes_of("part"));
      increment(tx, index < editors ? neighbours[index] : assembly);
    });
  });

  EXPECT_EQ(text(db, assembly), std::to_string(adders));
  for (const ObjectId id : neighbours) EXPECT_EQ(text(db, id), "1");
  EXPECT_EQ(db.view([&](View& view) { return std::ranges::distance(view.scan(file)); }),
            1 + editors + adders);
  EXPECT_EQ(edits, editors);
}

TEST_F(Contention, ThreadsOfOneConnectionKeepASum) {
  const std::array accounts{create("0"), create("0"), create("0")};
  in_parallel(8, [&](int index) {
    Database& client = index % 2 == 0 ? db : other;
    Dice dice(index);
    for (int round = 0; round < 50; ++round) {
      client.update([&](Transaction& tx) {
        const ObjectId from = dice.pick(accounts);
        tx.write(from, bytes_of(std::to_string(std::stoi(text(tx, from)) - 1)));
        increment(tx, dice.pick(accounts));
      });
      client.view([&](View& view) {
        int sum = 0;
        for (const ObjectId id : accounts) sum += std::stoi(text(view, id));
        EXPECT_EQ(sum, 0);
      });
    }
  });
}

}  // namespace
}  // namespace strake::test
