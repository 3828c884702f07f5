// A connection never goes back to a history that it has left.
#include "rules/stage.hpp"

namespace strake::sim {
namespace {

class LeftHistory : public Stage {
 protected:
  // Serves `disk`, or else a new history. Returns the disk that was being served.
  std::unique_ptr<SimDisk> serve(std::unique_ptr<SimDisk> disk = nullptr) {
    server.stop(Crash::kill);
    auto before = server.disk().clone();
    if (disk) {
      server.replace_disk(std::move(disk));
    } else {
      server.create_database();
    }
    start_server();
    pass(5s);
    return before;
  }

  static auto is_refused() {
    return testing::ThrowsMessage<HistoryDiscarded>(testing::HasSubstr("from before a restore"));
  }
};

TEST_F(LeftHistory, EveryCallOfAConnectionThatMeetsItAgainIsRefused) {
  const Claim claim = a.db.claim(p);
  Watch watch = a.db.watch(p);
  const TransactionId id = a.db.new_transaction_id();
  auto first = serve();
  ASSERT_EQ(a.db.counters().restores, 1U);
  auto waiting = a.start([&] {
    for (int news = 0; news < 3; ++news) std::ignore = watch.next(1min);
  });
  serve(std::move(first));

  EXPECT_THAT([&] { waiting.get(); }, is_refused());
  EXPECT_FALSE(claim.held());
  const std::array<Action, 6> calls{
      [&] { a.read(p); },
      [&] { a.write({p}, "1"); },
      [&] { std::ignore = a.db.claim(q); },
      [&] { std::ignore = a.db.watch(q); },
      [&] { std::ignore = a.db.outcome(id); },
      [&] { a.db.upload().append(bytes_of(std::string(3 << 20, 0))); }};
  for (const Action& call : calls) {
    EXPECT_LT(timed([&] { EXPECT_THAT(call, is_refused()); }), moment);
  }
  EXPECT_TRUE(server.exits.empty());
  EXPECT_EQ(truth(p), "0");
  EXPECT_THAT(status()["sessions"], testing::SizeIs(1));
}

TEST_F(LeftHistory, KE8SoIsATransactionThatWasOpen) {
  auto first = serve();
  Transaction open = a.db.begin();
  open.create_file("unsaved");
  serve(std::move(first));
  EXPECT_THAT([&] { open.create_file("another"); }, is_refused());
  EXPECT_THAT([&] { open.commit(); }, is_refused());
}

TEST_F(LeftHistory, AnyOfSeveralIsRefusedAndForGood) {
  c.isolate();
  auto first = serve();
  auto second = serve();
  a.exchange();
  ASSERT_EQ(a.db.counters().restores, 2U);
  b.isolate();
  auto third = serve(std::move(first));
  EXPECT_THAT([&] { a.exchange(); }, is_refused());
  c.rejoin();
  EXPECT_EQ(c.read(p), "0") << "it never left";

  serve(std::move(second));
  b.rejoin();
  EXPECT_THAT([&] { b.exchange(); }, is_refused());

  serve(std::move(third));
  EXPECT_THAT([&] { a.exchange(); }, is_refused());
  EXPECT_THAT([&] { b.exchange(); }, is_refused());
}

TEST_F(LeftHistory, ACommitInDoubtStaysSo) {
  auto first = serve();
  auto save = a.start([&] {
    a.db.update([&](Transaction& txn) {
      txn.create_file("new");
      a.hold(to_client);
    });
  });
  pass(1s);
  serve(std::move(first));
  a.reset(to_client);
  a.rejoin();
  EXPECT_THROW(save.get(), OutcomeUnknown);
  EXPECT_THAT([&] { a.exchange(); }, is_refused());
}

}  // namespace
}  // namespace strake::sim
