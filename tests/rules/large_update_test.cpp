// Updates that read or publish many large objects.
#include "base/probe.hpp"
#include "rules/stage.hpp"

namespace strake::sim {
namespace {

class LargeUpdate : public Stage {
 protected:
  static constexpr std::size_t most_locks = 64;

  LargeUpdate() : Stage(escalating_early()) {}

  std::vector<ObjectId> make(std::size_t count, std::size_t size) {
    return b.db.update([&](Transaction& txn) {
      std::vector<ObjectId> made(count);
      for (ObjectId& id : made) id = txn.create(file, bytes_of(std::string(size, 'x')));
      return made;
    });
  }
  [[nodiscard]] Upload uploaded(std::size_t size) {
    Upload upload = a.db.upload();
    upload.append(bytes_of(std::string(size, 'u')));
    return upload;
  }
  // Commits `body` in its first run.
  void update_once(const std::function<void(Transaction&)>& body) {
    int runs = 0;
    a.db.update([&](Transaction& txn) {
      if (++runs > 1) throw std::logic_error("it lost");
      body(txn);
    });
  }

 private:
  static ServerOptions escalating_early() {
    ServerOptions options;
    options.core.locks_before_files = most_locks;
    options.core.locks_before_database = 16 * most_locks;
    return options;
  }
};

TEST_F(LargeUpdate, AB1PublishesUploadsAfterLockingTheDatabase) {
  const std::vector<ObjectId> parts = make(80 * most_locks, 1800);
  std::vector<Upload> uploads;
  for (int i = 0; i < 6; ++i) {
    uploads.emplace_back(a.db.upload()).append(bytes_of(std::string(2'000'000, 'u')));
  }
  update_once([&](Transaction& txn) {
    for (const ObjectId id : parts) std::ignore = txn.read_for_update(id);
    for (const Upload& upload : uploads) txn.write(q, upload);
  });
  EXPECT_EQ(truth(q).size(), 2'000'000U);
}

TEST_F(LargeUpdate, AK4PublishesALargerUploadAfterThousandsOfSmallOnes) {
  const std::vector<ObjectId> parts = make(80 * most_locks, 1800);
  const CommitNumber before = a.db.begin().commit();
  update_once([&](Transaction& txn) {
    for (const ObjectId id : parts) std::ignore = txn.read_for_update(id);
    for (int i = 0; i < 4097; ++i) txn.create(file, uploaded(2048));
    txn.write(q, uploaded(3000));
  });
  EXPECT_EQ(a.db.begin().commit(), before + 2);
  EXPECT_EQ(truth(q), std::string(3000, 'u'));
}

// It has locked the database, and has been given all the ends of uploads that a commit carries.
class FullOfUploads : public LargeUpdate {
 protected:
  void publish_more(Transaction& txn) {
    for (const ObjectId id : parts_) std::ignore = txn.read_for_update(id);
    for (std::size_t ends = 0; ends < limits::upload_tails; ends += batch) {
      txn.create(file, uploaded(batch));
    }
    txn.write(q, uploaded(3000));
    txn.write(r, begun_);
  }
  void expect_published() {
    EXPECT_EQ(truth(q), std::string(3000, 'u'));
    EXPECT_TRUE(truth(r) == std::string(batch + 3000, 'u'));
  }

 private:
  static constexpr std::size_t batch = 2 * limits::mib;

  const std::vector<ObjectId> parts_ = make(80 * most_locks, 1800);
  const Upload begun_ = uploaded(batch + 3000);
};

TEST_F(FullOfUploads, R3AnUpdateCarriesWhatCannotBeSentAhead) {
  update_once([&](Transaction& txn) { publish_more(txn); });
  expect_published();
}

TEST_F(FullOfUploads, R3OneBegunByHandDoesNotLoseToItsOwn) {
  Transaction txn = a.db.begin();
  publish_more(txn);
  txn.commit();
  expect_published();
}

TEST_F(LargeUpdate, E32DoesNotLoseToItsOwnUpload) {
  make(1500, 3000);
  update_once([&](Transaction& txn) {
    Upload archive = a.db.upload();
    for (const auto& [id, bytes] : txn.scan(file)) archive.append(bytes);
    txn.write(q, archive);
  });
  EXPECT_EQ(truth(q).size(), (1500 * 3000) + 2);
}

TEST_F(LargeUpdate, E32NorDoesALookupAfterManyReadsLockEveryIndex) {
  const std::vector<ObjectId> ids = make(8 * most_locks, 2000);
  update_once([&](Transaction& txn) {
    for (const ObjectId id : ids) txn.read(id);
    std::ignore = txn.lookup("archive");
    a.exchange();
    Upload archive = a.db.upload();
    archive.append(bytes_of(std::string(3 * limits::mib, 'x')));
    txn.write(q, archive);
  });
}

TEST_F(LargeUpdate, BB4NorDoManyRequestsForOneLeaf) {
  const std::vector<ObjectId> ids = make(8 * most_locks, 2000);
  Actor uncached(world, "uncached", 0);
  Transaction txn = uncached.db.begin();
  for (const ObjectId id : ids) txn.read(id);
  for (std::size_t i = 0; i < 2 * most_locks; ++i) std::ignore = txn.lookup(std::to_string(i));
  b.db.update([&](Transaction& other) { other.create_index("unrelated"); });
  set(txn, q, "A");
  EXPECT_NO_THROW(txn.commit());
}

class ManyLookups : public Stage {
 protected:
  ManyLookups() : Stage({.core = {.locks_before_files = 64, .locked_ranges = 32'000}}) {}
};

// Each stays under a quarter of the ranges, and under twice the pages at which files are locked.
TEST_F(ManyLookups, BP2UpdatesOfOneConnectionLockTheIndexesBeforeTheyAreRefused) {
  constexpr int keys = 7500;
  const auto key = [](int number) { return fmt::format("{:0100}", number); };
  const IndexId index = b.db.update([&](Transaction& tx) {
    const IndexId made = tx.create_index("parts");
    for (int number = 0; number < keys; ++number) tx.bind(made, key(number), p);
    return made;
  });
  std::vector<Transaction> updates;
  while (updates.size() < 5) updates.push_back(a.db.begin());
  for (int number = 0; number < keys; ++number) {
    for (Transaction& txn : updates) ASSERT_NO_THROW(std::ignore = txn.lookup(index, key(number)));
  }
  for (Transaction& txn : updates) {
    txn.create(file, bytes_of("total"));
    EXPECT_NO_THROW(txn.commit());
  }
}

TEST_F(LargeUpdate, F2NorDoesPublishingAnUploadLockEveryLargeObject) {
  const std::vector<ObjectId> ids = make(8 * most_locks, 2000);
  update_once([&](Transaction& txn) {
    for (const ObjectId id : ids) txn.read(id);
    for (const ObjectId target : {q, r}) {
      Upload archive = a.db.upload();
      archive.append(bytes_of(std::string(3 * limits::mib, 'x')));
      txn.write(target, archive);
    }
  });
}

TEST_F(LargeUpdate, F3MayPublishAnUploadAgainAfterRollingBack) {
  Upload upload = a.db.upload();
  upload.append(bytes_of(std::string(4 * limits::mib, 'x')));
  Transaction txn = a.db.begin();
  const Savepoint start = txn.savepoint();
  for (int round = 0; round < 6; ++round) {
    txn.roll_back(start);
    txn.write(q, upload);
  }
  txn.commit();
  EXPECT_EQ(truth(q).size(), upload.size());
}

TEST_F(LargeUpdate, E32LocksALargeObjectByItsId) {
  const std::vector<ObjectId> ids = make(4 * most_locks, 3000);
  const auto outcome = [&](ObjectId changed) {
    Transaction txn = a.db.begin();
    txn.prefetch(ids);
    for (const ObjectId id : std::span(ids).first(3 * most_locks)) txn.read(id);
    set(txn, q, "1");
    b.db.update([&](Transaction& rival) { rival.patch(changed, 2999, bytes_of("y")); });
    return a.start_commit(txn);
  };
  b.write({r}, std::string(3000, 'x'));
  EXPECT_FALSE(outcome(r).conflicts());
  EXPECT_TRUE(outcome(ids[2 * most_locks]).conflicts());
}

TEST_F(LargeUpdate, B4ReadsWhatItHasPrefetchedWithNoMessage) {
  const std::vector<ObjectId> ids = make(4, 100'000);
  for (int round = 0; round < 3; ++round) {
    b.db.update([&](Transaction& txn) {
      for (const ObjectId id : ids) set(txn, id, std::string(100'000, 'y'));
    });
    for (const ObjectId id : ids) c.read(id);
  }
  Transaction txn = a.db.begin();
  txn.prefetch(ids);
  const std::uint64_t sent = a.db.counters().messages_sent;
  for (const ObjectId id : ids) EXPECT_EQ(txn.read(id).size(), 100'000U);
  EXPECT_EQ(a.db.counters().messages_sent, sent);
}

TEST_F(LargeUpdate, APrefetchedLargeObjectIsNotReadStale) {
  for (const std::size_t size : {3000, 100'000}) {
    b.write({p}, std::string(size, 'x'));
    pass(15s);
    a.retain({p});
    Transaction txn = a.db.begin();
    txn.prefetch(std::array{p});
    b.write({p, q}, std::string(size, 'y'));
    EXPECT_EQ(get(txn, q).front() == 'y', get(txn, p).front() == 'y');
    b.write({q}, "0");
  }
}

TEST_F(LargeUpdate, ARevertTakesNoLockToCompareALargeObject) {
  std::vector<ObjectId> parts = make(64 * most_locks, 2500);
  parts.push_back(make(1, 5 * limits::mib).front());
  const Revision good = b.db.create_revision("good");
  b.db.update([&](Transaction& txn) {
    for (const ObjectId id : parts) txn.patch(id, 0, bytes_of("spoilt"));
  });
  const auto& escalations = probes().at("locks escalated");
  const std::uint64_t before = escalations;
  update_once([&](Transaction& txn) {
    txn.patch(parts[0], 0, bytes_of("xxxxxx"));  // Only this update knows that it is the same.
    EXPECT_EQ(txn.revert("p", good).rewritten, parts.size() - 1);
  });
  EXPECT_EQ(escalations, before);
  EXPECT_EQ(truth(parts[1]), std::string(2500, 'x'));
  EXPECT_TRUE(truth(parts.back()) == std::string(5 * limits::mib, 'x'));
}

}  // namespace
}  // namespace strake::sim
