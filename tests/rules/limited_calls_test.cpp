// A limited account is denied only what it lacks the right to, and learns nothing of the rest.
#include "rules/limited_stage.hpp"

namespace strake::sim {
namespace {

using testing::HasSubstr;
using testing::Not;
using testing::ThrowsMessage;

class LimitedCalls : public LimitedStage {
 protected:
  // In q's file.
  ObjectId make_total(std::size_t size) {
    const FileId totals = file_of(q);
    return a.db.update(
        [&](Transaction& txn) { return txn.create(totals, bytes_of(std::string(size, '\0'))); });
  }
  static void scan(View& view, FileId scanned) {
    for ([[maybe_unused]] const Entry& entry : view.scan(scanned)) continue;
  }
};

TEST_F(LimitedCalls, ADeniedScanLeavesAViewOrAnUpdateOpen) {
  grant(Right::write, q);
  View view = sub.db.begin_view();
  EXPECT_THROW(scan(view, file), Denied);
  EXPECT_EQ(get(view, q), "0");
  Transaction txn = sub.db.begin();
  EXPECT_THROW(scan(txn, file), Denied);
  set(txn, q, "1");
  txn.commit();
  EXPECT_EQ(truth(q), "1");
}

TEST_F(LimitedCalls, ADeniedWriteFailsItsUpdateThoughItIsCaught) {
  grant(Right::write, q);
  const auto edit = [&](Transaction& txn) {
    set(txn, q, "half");
    EXPECT_THROW(set(txn, p, "the rest"), Denied);
  };
  EXPECT_THROW(sub.db.update(edit), Denied);
  EXPECT_EQ(truth(q), "0");
}

TEST_F(LimitedCalls, ASaveUnderOverlappingCheckOutsMayHaveChunksAndTotals) {
  const ObjectId total = make_total(8);
  grant(Right::write, p);
  grant(Right::add, total);
  std::ignore = sub.db.check_out(p);
  const CheckOutNumber block = sub.db.check_out(file);
  const std::string drawing(5000, 'x');
  sub.db.update([&](Transaction& txn) {
    txn.require_check_out(block);
    set(txn, p, drawing);
    txn.add(total, 0, 1);
  });
  EXPECT_EQ(truth(p), drawing);
}

TEST_F(LimitedCalls, AnUploadOutlastsABreakAtEachOfItsFirstMessages) {
  grant(Right::write, p);
  const std::string text(5 * limits::mib / 2, 'x');
  for (std::size_t passed = 0; passed < 8; ++passed) {
    Actor uploader(world, "uploader", limited());
    uploader.station.route.pass(to_server, passed);
    auto upload = uploader.start([&] {
      Upload made = uploader.db.upload();
      made.append(bytes_of(text));
      uploader.db.update([&](Transaction& txn) { txn.write(p, made); });
    });
    pass(100ms);
    uploader.station.route.connection()->sever(to_server, true);
    uploader.reset(to_client);
    uploader.rejoin();
    EXPECT_NO_THROW(upload.get()) << passed;
  }
}

// Each older update closes a cycle with one run, which loses over the total.
TEST_F(LimitedCalls, AnAddStaysAnAddHoweverOftenItLoses) {
  constexpr std::size_t losses = 5;
  const ObjectId total = make_total(8);
  grant(Right::write, p);
  grant(Right::add, total);
  std::vector<Transaction> older;
  older.reserve(losses);
  while (older.size() < losses) older.push_back(a.db.begin());
  pass(1s);
  std::size_t runs = 0;
  std::vector<Pending<CommitNumber>> rivals;
  sub.db.update([&](Transaction& txn) {
    set(txn, p, "1");
    txn.add(total, 0, 1);
    if (runs++ >= losses) return;
    Transaction& rival = older[runs - 1];
    std::ignore = get(rival, p);
    a.exchange();
    rivals.push_back(a.start([&] {
      pass(2 * moment);  // Until the run is committing.
      set(rival, total, std::string(8, '\0'));
      return rival.commit();
    }));
  });
  EXPECT_EQ(runs, losses + 1);
}

TEST_F(LimitedCalls, AnAddToALargeObjectIsDeniedAtOnce) {
  const ObjectId large = make_total(5000);
  grant(Right::add, large);
  Transaction txn = sub.db.begin();
  txn.add(large, 0, 1);
  EXPECT_THROW(txn.commit(), Denied);
}

TEST_F(LimitedCalls, AnAddIsNotToldWhoHasWhatItMayNotRead) {
  const ObjectId total = make_total(8);
  grant(Right::add, total);
  const auto add = [&] { sub.db.update([&](Transaction& txn) { txn.add(total, 0, 1); }); };
  {
    const Claim claim = a.db.claim({&total, 1}, "secret");
    EXPECT_THAT(add, ThrowsMessage<Claimed>(Not(HasSubstr("secret"))));
  }
  std::ignore = a.db.check_out({&total, 1}, "secret");
  EXPECT_THAT(add, ThrowsMessage<Claimed>(Not(HasSubstr("secret"))));
  grant(Right::read, total);
  EXPECT_THAT(add, ThrowsMessage<Claimed>(HasSubstr("secret")));
}

}  // namespace
}  // namespace strake::sim
