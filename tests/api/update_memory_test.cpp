// What a long transaction keeps in memory.
#include <malloc.h>

#include <random>

#include "support/database_test.hpp"

#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
// NOLINTNEXTLINE(bugprone-reserved-identifier): GCC ships no header for it.
extern "C" std::size_t __sanitizer_get_current_allocated_bytes();
#endif

namespace strake::test {
namespace {

class UpdateMemory : public DatabaseTest {
 public:
  static constexpr std::size_t mib = 1 << 20;

  static std::size_t allocated() {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
    return __sanitizer_get_current_allocated_bytes();
#else
    const auto heap = mallinfo2();
    return heap.uordblks + heap.hblkhd;
#endif
  }
};

TEST_F(UpdateMemory, E44DoesNotGrowWithRewritesThatAreReleased) {
  const std::string bytes(2000, 'x');
  const ObjectId id = create(bytes);
  Transaction tx = db.begin();
  const std::size_t before = allocated();
  for (int i = 0; i < 20'000; ++i) {
    tx.write(id, bytes_of(bytes));
    tx.release();
  }
  EXPECT_LT(allocated(), before + (8 * mib));

  const Bytes kept = tx.read(id);
  tx.write(id, bytes_of("short"));
  tx.write(id, bytes_of(std::string(2000, 'y')));
  EXPECT_EQ(text_of(kept), bytes);
}

TEST_F(UpdateMemory, DoesNotGrowWithPrefetchesWhileOthersWriteNeighbours) {
  const std::string bytes(1500, 'x');
  std::vector<ObjectId> mine(200);
  std::vector<ObjectId> theirs(mine.size());
  db.update([&](Transaction& tx) {
    for (std::size_t page = 0; page < mine.size(); ++page) {
      mine[page] = tx.create(file, bytes_of(bytes));
      for (int i = 0; i < 3; ++i) theirs[page] = tx.create(file, bytes_of(bytes));
    }
  });
  Transaction tx = db.begin();
  const Bytes kept = tx.read(mine.front());
  std::size_t before = 0;
  for (int round = 0; round < 7; ++round) {
    if (round == 2) before = allocated();
    other.update([&](Transaction& edit) {
      for (const ObjectId id : theirs) edit.patch(id, 0, bytes_of(std::to_string(round)));
    });
    db.view([&](View& view) { view.prefetch(theirs); });
    tx.prefetch(mine, Follow{});
    for (const ObjectId id : mine) ASSERT_EQ(text_of(tx.read(id)), bytes);
  }
  EXPECT_LT(allocated(), before + mib);
  EXPECT_EQ(text_of(kept), bytes);
}

TEST_F(UpdateMemory, AChainInNoOrderTakesAboutWhatItsPagesDo) {
  constexpr std::size_t link_size = 16;
  std::vector<ObjectId> ids(150'000);
  db.update([&](Transaction& tx) {
    for (ObjectId& id : ids) id = tx.reserve(file, link_size);
    std::ranges::shuffle(ids, std::mt19937(1));  // NOLINT(cert-msc32-c,cert-msc51-cpp): it repeats.
    for (std::size_t i = 0; i < ids.size(); ++i) {
      const std::array link{ids[(i + 1) % ids.size()], ObjectId{}};
      tx.create_at(ids[i], std::as_bytes(std::span(link)));
    }
  });
  const auto walk = [&](View& view, bool hint) {
    const std::size_t before = allocated();
    if (hint) view.prefetch({ids.data(), 1}, {.bytes = SIZE_MAX});
    std::vector<Bytes> first;  // These must outlive the images that replace theirs.
    for (const ObjectId id : ids) {
      const Bytes link = view.read(id);
      if (first.size() < 1000) first.push_back(link);
    }
    EXPECT_LT(allocated(), before + (5 * ids.size() * (link_size + 8)));
    for (std::size_t i = 0; i < first.size(); ++i) {
      ASSERT_TRUE(std::ranges::equal(first[i].first(8), std::as_bytes(std::span(&ids[i + 1], 1))));
    }
  };
  for (const bool hint : {false, true}) {
    Database::connect(server.url()).view([&](View& view) { walk(view, hint); });
    Database::connect(server.url()).update([&](Transaction& tx) { walk(tx, hint); });
  }
}

TEST_F(UpdateMemory, AB5DoesNotGrowWithScansTimesWrites) {
  Transaction tx = db.begin();
  const IndexId index = tx.create_index("tags");
  tx.bind(index, "key", tx.create(file, {}));
  const std::size_t before = allocated();
  std::vector<Scan<Binding<ObjectId>>> scans;
  for (int scan = 0; scan < 200; ++scan) {
    scans.push_back(tx.scan(index));
    for (int i = 0; i < 25; ++i) tx.create(file, bytes_of("part"));
  }
  EXPECT_LT(allocated(), before + (8 * mib));
}

TEST_F(UpdateMemory, AB5KeepsNothingForScansThatHaveEnded) {
  const std::string bytes(2000, 'x');
  const ObjectId id = create(bytes);
  Transaction tx = db.begin();
  const IndexId index = tx.create_index("tags");
  tx.bind(index, "key", id);
  const auto outer = tx.scan(index);
  const std::size_t before = allocated();
  for (int i = 0; i < 20'000; ++i) {
    const auto inner = tx.scan(index);
    tx.write(id, bytes_of(bytes));
    tx.release();
  }
  EXPECT_LT(allocated(), before + (8 * mib));
}

TEST_F(UpdateMemory, R6DoesNotGrowWithAppendsThatAreRolledBack) {
  std::string whole(3000, 'x');
  const ObjectId id = create(whole);
  Transaction tx = db.begin();
  const std::size_t before = allocated();
  for (int i = 0; i < 2000; ++i) {
    const Savepoint savepoint = tx.savepoint();
    tx.patch(id, whole.size(), bytes_of(std::string(100, '-')));
    tx.roll_back(savepoint);
    const std::string line(100, static_cast<char>('a' + (i % 26)));
    tx.patch(id, whole.size(), bytes_of(line));
    whole += line;
  }
  EXPECT_LT(allocated(), before + (8 * mib));
  tx.commit();
  EXPECT_TRUE(text(other, id) == whole);
}

TEST_F(UpdateMemory, R6KeepsWhatWasReadBeforeARollBack) {
  Transaction tx = db.begin();
  const std::string start(3000, 'x');
  const ObjectId id = tx.create(file, bytes_of(start));
  tx.patch(id, start.size(), bytes_of("a"));
  const Savepoint savepoint = tx.savepoint();
  tx.patch(id, start.size() + 1, bytes_of("b"));
  const Bytes read = tx.read(id);
  tx.roll_back(savepoint);
  tx.patch(id, start.size() + 1, bytes_of("c"));
  EXPECT_TRUE(text_of(read) == start + "ab");
  EXPECT_TRUE(text_of(tx.read(id)) == start + "ac");
}

TEST_F(UpdateMemory, E44DoesNotGrowWithAScanOfAFileWithLargeObjects) {
  constexpr int batches = 8;
  constexpr int batch = 2000;
  for (int done = 0; done < batches; ++done) {
    db.update([&](Transaction& tx) {
      for (int i = 0; i < batch; ++i) {
        tx.create(file, bytes_of(std::string(i % 4 == 0 ? 2100 : 2000, 'x')));
      }
    });
  }
  Database small = connect({.cache_bytes = mib});
  Transaction tx = small.begin();
  const std::size_t before = allocated();
  EXPECT_EQ(std::ranges::distance(tx.scan(file)), batches * batch);
  EXPECT_LT(allocated(), before + (8 * mib));
}

}  // namespace
}  // namespace strake::test
