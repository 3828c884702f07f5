// What each of many uploads costs its connection and its transaction.
#include "base/steps.hpp"
#include "rules/stage.hpp"

namespace strake::sim {
namespace {

class ManyUploads : public Stage {
 protected:
  [[nodiscard]] static Upload uploaded(Actor& actor, std::size_t size) {
    Upload upload = actor.db.upload();
    upload.append(bytes_of(std::string(size, 'u')));
    return upload;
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

TEST_F(ManyUploads, AB3SmallOnesThatFitOneCommitNeedNoOther) {
  const auto commit_with = [&](int uploads) {
    Transaction txn = a.db.begin();
    for (int i = 0; i < uploads; ++i) txn.create(file, uploaded(a, 50'000));
    return txn.commit();
  };
  const CommitNumber before = commit_with(1);
  EXPECT_EQ(commit_with(600), before + 1);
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
