// What each of many uploads costs its connection and its transaction.
#include "api/catalogue.hpp"
#include "base/steps.hpp"
#include "rules/stage.hpp"
#include "tree/cursor.hpp"

namespace strake::sim {
namespace {

class ManyUploads : public Stage {
 protected:
  [[nodiscard]] static Upload uploaded(Actor& actor, std::size_t size) {
    Upload upload = actor.db.upload();
    upload.append(bytes_of(std::string(size, 'u')));
    return upload;
  }

  // Gives a transaction of `a` all the ends that it carries, and then uploads that need records.
  void give_records(Transaction& txn, int records) {
    for (std::size_t ends = 0; ends < limits::upload_tails; ends += batch) {
      txn.create(file, uploaded(a, batch));
    }
    for (int i = 0; i < records; ++i) txn.create(file, uploaded(a, 3000));
  }

  struct Listed {
    std::size_t records = 0;
    std::size_t widest_leaf = 0;
  };
  [[nodiscard]] Listed listed() {
    Listed found;
    client::Client client(std::make_unique<Link>(scheduler, world.add_workstation("lister")),
                          {.cache_bytes = limits::mib, .timeout = 60s});
    client::Work view(client);
    const tree::Tree list(view, api::roots::uploads);
    tree::Cursor cursor(list, {}, std::nullopt);
    while (const tree::Item* item = cursor.next()) {
      ++found.records;
      found.widest_leaf = std::max(found.widest_leaf, list.whole_leaf(item->key).page.size());
    }
    return found;
  }

  static constexpr std::size_t batch = 2 * limits::mib;
};

TEST_F(ManyUploads, AE2OneThatWasPublishedEndsWithoutTheDisk) {
  std::optional<Upload> upload = uploaded(a, batch + 1);
  a.db.update([&](Transaction& txn) { txn.write(p, *upload); });
  pass(1s);
  stall_disk();
  EXPECT_LT(timed([&] { upload.reset(); }), moment);
  resume_disk();
  EXPECT_EQ(truth(p).size(), batch + 1);
}

TEST_F(ManyUploads, AE3TheLastToBePublishedCostNoMoreThanTheFirst) {
  Transaction txn = a.db.begin();
  for (std::size_t ends = 0; ends < limits::upload_tails; ends += batch) {
    txn.create(file, uploaded(a, batch));  // So that each of the rest needs a record.
  }
  const auto steps_for = [&](int uploads) {
    const auto before = steps_taken;
    for (int i = 0; i < uploads; ++i) txn.create(file, uploaded(a, 3000));
    return steps_taken - before;
  };
  const auto first = steps_for(400);
  std::ignore = steps_for(800);
  EXPECT_LT(steps_for(400), 2 * first);
  EXPECT_NO_THROW(txn.commit());
}

TEST_F(ManyUploads, BB5ThoseOfOthersCostAnUploadFewRoundTrips) {
  b.station.route.least_delay = b.station.route.most_delay = 5ms;
  const auto time_for_one = [&] { return timed([&] { std::ignore = uploaded(b, batch + 1); }); };
  std::ignore = time_for_one();
  const Duration alone = time_for_one();
  Transaction txn = a.db.begin();
  give_records(txn, 300);
  EXPECT_LT(time_for_one(), alone + (30 * 10ms));
  txn.commit();
}

TEST_F(ManyUploads, BB5NewConnectionsFindOrphansAmongThoseInUse) {
  Transaction txn = a.db.begin();
  give_records(txn, 20);
  const Upload orphan = uploaded(b, batch + 1);
  for (int i = 0; i < 20; ++i) txn.create(file, uploaded(a, 3000));
  ASSERT_EQ(listed().records, 41U);
  b.isolate();
  pass(5min);
  for (int i = 0; i < 50 && listed().records > 40; ++i) {
    Actor passing(world, "passing");
    std::ignore = uploaded(passing, batch + 1);
  }
  EXPECT_EQ(listed().records, 40U);
  b.rejoin();
  EXPECT_NO_THROW(txn.commit());
}

TEST_F(ManyUploads, BB5OneSweepTakesAnyNumberOfOrphans) {
  std::vector<Upload> orphans;
  std::generate_n(std::back_inserter(orphans), 12, [&] { return uploaded(b, batch + 1); });
  b.isolate();
  pass(5min);
  std::ignore = uploaded(a, batch + 1);
  EXPECT_EQ(listed().records, 0U);
  b.rejoin();
}

TEST_F(ManyUploads, E42MoreThanACommitCarriesLeaveRoomForAllItsWrites) {
  const std::string half((limits::transaction_redo - limits::mib) / 2, 'w');
  Transaction txn = a.db.begin();
  for (std::size_t ends = 0; ends < limits::upload_tails; ends += batch) {
    txn.create(file, uploaded(a, batch));
  }
  txn.write(p, uploaded(a, batch));
  for (int i = 0; i < 2; ++i) txn.create(file, bytes_of(half));
  txn.commit();
  EXPECT_EQ(truth(p).size(), batch);
}

TEST_F(ManyUploads, R3ThoseThatAreRolledBackLeaveTheLimitsAsTheyWere) {
  const CommitNumber before = a.db.begin().commit();
  Transaction txn = a.db.begin();
  const Savepoint start = txn.savepoint();
  for (std::size_t ends = 0; ends < limits::upload_tails; ends += batch) {
    txn.create(file, uploaded(a, batch));
  }
  txn.roll_back(start);
  pass(1s);  // The tiny log gets room for more grants of pages.
  const std::string half(limits::transaction_redo / 2, 'w');
  txn.create(file, bytes_of(half));
  EXPECT_THROW(txn.create(file, bytes_of(half)), LimitExceeded);
  txn.roll_back(start);
  txn.write(p, uploaded(a, batch));
  EXPECT_EQ(txn.commit(), before + 1) << "nothing was sent ahead";
}

TEST_F(ManyUploads, R3NorDoesOneThatIsGivenAgainCountAsAWrite) {
  const std::string half((limits::transaction_redo - limits::mib) / 2, 'w');
  const Upload upload = uploaded(a, batch);
  Transaction txn = a.db.begin();
  for (int i = 0; i < 2; ++i) txn.create(file, bytes_of(half));
  const Savepoint start = txn.savepoint();
  txn.write(p, upload);
  txn.roll_back(start);
  EXPECT_NO_THROW(txn.write(p, upload));
  txn.roll_back(start);
  EXPECT_NO_THROW(txn.write(q, upload));
}

TEST_F(ManyUploads, R3TheirListIsSplitWhileOneTransactionPublishesThem) {
  Transaction txn = a.db.begin();
  give_records(txn, 2000);
  const Listed before = listed();
  EXPECT_EQ(before.records, 2000U);
  EXPECT_LT(before.widest_leaf, 2 * limits::page);
  txn.commit();
  EXPECT_EQ(listed().records, 0U);
}

TEST_F(ManyUploads, OneThatIsRolledBackStaysListed) {
  const std::array uploads{uploaded(a, batch + 1), uploaded(a, batch + 1)};
  a.db.update([&](Transaction& txn) {
    txn.write(p, uploads[0]);
    const Savepoint between = txn.savepoint();
    txn.write(q, uploads[1]);
    txn.roll_back(between);
  });
  EXPECT_EQ(listed().records, 1U);
  a.db.update([&](Transaction& txn) { txn.write(q, uploads[1]); });
  EXPECT_EQ(listed().records, 0U);
}

TEST_F(ManyUploads, APublisherThatWritesAllThatItMayCanCommit) {
  Transaction txn = a.db.begin();
  txn.write(p, uploaded(a, batch + 1));
  for (std::size_t size = limits::transaction_redo / 2; size > 0; size /= 2) {
    pass(100ms);  // As above.
    try {
      txn.create(file, bytes_of(std::string(size, 'w')));
    } catch (const LimitExceeded&) {
      continue;
    }
  }
  const auto fill_up = [&] {
    for (std::string bytes;; bytes += 'w') txn.write(q, bytes_of(bytes));
  };
  EXPECT_THROW(fill_up(), LimitExceeded);
  txn.commit();
  EXPECT_EQ(truth(p).size(), batch + 1);
}

TEST_F(ManyUploads, TheOwnersOfNewChunksDoNotCountAgainstTheLimit) {
  // As docs/limits.md counts it.
  constexpr std::size_t size = 3000;
  constexpr std::size_t fitting = limits::transaction_redo / (size + 56);
  Transaction txn = a.db.begin();
  const auto create = [&] { txn.create(file, bytes_of(std::string(size, 'w'))); };
  for (std::size_t count = 0; count < fitting; ++count) create();
  EXPECT_THROW(create(), LimitExceeded);
  txn.commit();
}

TEST_F(ManyUploads, AB3SmallOnesThatFitOneCommitNeedNoOther) {
  const auto commit_with = [&](int uploads) {
    Transaction txn = a.db.begin();
    for (int i = 0; i < uploads; ++i) txn.create(file, uploaded(a, 50'000));
    return txn.commit();
  };
  const CommitNumber before = commit_with(1);
  EXPECT_EQ(commit_with(600), before + 1);
}

TEST_F(ManyUploads, TheirIdsWaitForTheLogToGrow) {
  stall_disk([](const SimDisk::Operation& operation) {
    return operation.name == "log/segment-new" || operation.name == "log";
  });
  server.machine().post(500ms, [this] { resume_disk(); });
  Transaction txn = a.db.begin();
  const Duration took = timed([&] {
    for (int i = 0; i < 100; ++i) std::ignore = txn.create_file(std::to_string(i));
  });
  EXPECT_GT(took, 400ms);
  EXPECT_NO_THROW(txn.commit());
}

TEST_F(ManyUploads, AB4SmallOnesOutlastTheirSessionAndASweep) {
  std::vector<Upload> uploads;
  std::generate_n(std::back_inserter(uploads), 6, [&] { return uploaded(a, batch); });
  int runs = 0;
  a.db.update([&](Transaction& txn) {
    for (const Upload& upload : uploads) txn.write(p, upload);
    if (++runs > 1) return;
    restart_server();
    std::ignore = uploaded(b, batch + 1);
  });
  EXPECT_GT(runs, 1);
  EXPECT_EQ(truth(p).size(), batch);
}

TEST_F(ManyUploads, R3NeedNoneOfTheClaimsThatAConnectionMayTake) {
  std::vector<ObjectId> scattered(limits::claimed_objects + 1);
  a.db.update([&](Transaction& txn) {
    for (ObjectId& id : scattered) {
      id = txn.create(file, {});
      txn.create(file, {});
    }
  });
  const Upload earlier = uploaded(a, batch + 1);
  const Claim claim = a.db.claim(std::span(scattered).subspan(1));
  EXPECT_NO_THROW(std::ignore = uploaded(a, batch + 1));
  EXPECT_THROW(std::ignore = a.db.claim(scattered.front()), LimitExceeded);
}

}  // namespace
}  // namespace strake::sim
