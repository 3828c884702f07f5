// What update() returns or throws is true of the caller's own transaction.
#include "base/codec.hpp"
#include "protocol/replies.hpp"
#include "rules/stage.hpp"

namespace strake::sim {
namespace {

using OwnOutcome = Stage;

TEST_F(OwnOutcome, E8AnIdThatHasCommittedIsMisuseEvenIfTheAnswerWouldBeLost) {
  const TransactionId id = a.db.new_transaction_id();
  a.db.update([&](Transaction& txn) { set(txn, p, "1"); }, {.id = id});
  a.retain({q});
  a.hold(to_client);
  auto second =
      a.start([&] { a.db.update([&](Transaction& txn) { set(txn, q, "1"); }, {.id = id}); });
  a.reset(to_client);
  a.rejoin();
  EXPECT_THROW(second.get(), Misuse);
  EXPECT_EQ(truth(q), "0");
}

TEST_F(OwnOutcome, E8AnIdThatCommitsWhileTheFunctionRunsIsMisuseToo) {
  const TransactionId id = a.db.new_transaction_id();
  auto slow = a.start([&] {
    const auto body = [&](Transaction& txn) {
      set(txn, q, "1");
      pass(1s);
      a.hold(to_client);
    };
    a.db.update(body, {.id = id});
  });
  a.db.update([&](Transaction& txn) { set(txn, p, "1"); }, {.id = id});
  pass(2s);
  a.reset(to_client);
  a.rejoin();
  EXPECT_THROW(slow.get(), Misuse);
}

TEST_F(OwnOutcome, E9TheFunctionsExceptionPassesAFailureThatItNeverSaw) {
  int runs = 0;
  const auto body = [&](Transaction& txn) {
    set(txn, p, "cancelled");
    if (++runs > 1) return;
    b.write({p}, "B");
    pass(moment);
    throw std::logic_error("cancel");
  };
  EXPECT_THROW(a.db.update(body), std::logic_error);
  EXPECT_EQ(truth(p), "B");
}

TEST_F(OwnOutcome, E10AReplyOfTheWrongKindEndsTheSession) {
  Connection::Receiver& receiver = a.station.route.connection()->receivers[to_client];
  receiver = [honest = receiver](Connection& connection, Packet packet) {
    if (packet.kind == Packet::Kind::frame) {
      auto frame = decode<protocol::ServerFrame>(packet.frame.bytes());
      for (auto& [request, reply] : std::get<protocol::ServerMessage>(frame).answers) {
        if (std::holds_alternative<protocol::Committed>(reply)) reply = protocol::Done{};
      }
      packet.frame = encode(frame);
    }
    honest(connection, packet);
  };
  int runs = 0;
  a.db.update([&](Transaction& txn) {
    if (++runs > 1) throw std::logic_error("it has committed, and is run again");
    set(txn, p, "1");
  });
  EXPECT_EQ(a.db.counters().sessions, 2U);
  EXPECT_EQ(a.read(p), "1");
}

TEST_F(OwnOutcome, E11ACommitInDoubtStaysSoInANewHistory) {
  a.retain({p});
  a.hold(to_client);
  auto write = a.start_write(p, "1");
  server.stop(Crash::kill);
  server.create_database();
  start_server();
  a.reset(to_client);
  a.rejoin();
  EXPECT_THROW(write.get(), OutcomeUnknown);
}

TEST_F(OwnOutcome, E54AnInterruptedCallFailsItsTransactionEvenIfTheReplyCame) {
  Transaction txn = a.db.begin();
  a.hold(to_client);
  auto erase = a.start([&] { txn.erase(p); });
  a.station.interrupted = true;
  a.rejoin();
  EXPECT_THROW(erase.get(), Unavailable);
  a.station.interrupted = false;
  EXPECT_THROW(txn.commit(), Unavailable);
  EXPECT_EQ(truth(p), "0");
}

TEST_F(OwnOutcome, RerunsStopAtTheTimeout) {
  Database hasty =
      world.connect(world.add_workstation("hasty"), {.cache_bytes = limits::mib, .timeout = 5s});
  int runs = 0;
  const auto body = [&](Transaction& txn) {
    ++runs;
    set(txn, p, "loser");
    b.increment(p);
  };
  const Duration spent = timed([&] { EXPECT_THROW(hasty.update(body), Conflict); });
  EXPECT_GT(runs, 1);
  EXPECT_THAT(spent, testing::AllOf(testing::Gt(5s), testing::Lt(7s)));
}

TEST_F(OwnOutcome, A2ALongViewIsRerunAfterEachOfAFewBreaks) {
  Workstation& station = world.add_workstation("hasty");
  Database hasty = world.connect(station, {.cache_bytes = limits::mib, .timeout = 3s});
  const auto runs_with = [&](int breaks) {
    int runs = 0;
    hasty.view([&](View& view) {
      view.read(p);
      pass(6s);
      if (++runs <= breaks) restart_server(Crash::kill);
      pass(1s);
    });
    return runs;
  };
  EXPECT_EQ(runs_with(3), 4);
  EXPECT_THROW(runs_with(100), Unavailable);
}

TEST_F(OwnOutcome, B6AnotherTransactionsErrorPassesThroughWithNoRerun) {
  const std::string token = b.db.begin_view().share();
  pass(moment);
  int runs = 0;
  const auto body = [&](Transaction&) {
    ++runs;
    a.db.view([](View&) {}, token);
  };
  EXPECT_THROW(a.db.update(body), SnapshotExpired);
  EXPECT_EQ(runs, 1);
}

TEST_F(OwnOutcome, R10ItPassesEvenIfTheUpdateHasLostUnseen) {
  int runs = 0;
  const auto body = [&](Transaction& txn) {
    txn.read(p);
    if (++runs > 1) return;
    Transaction by_hand = a.db.begin();
    set(by_hand, q, "mine");
    b.write({p, q}, "B");
    by_hand.commit();
  };
  EXPECT_THROW(a.db.update(body), Conflict);
  EXPECT_EQ(runs, 1);
}

TEST_F(OwnOutcome, R9AnInnerDoubtDoesNotLendItsIdToTheUpdateAroundIt) {
  Workstation& station = world.add_workstation("hasty");
  Database hasty = world.connect(station, {.cache_bytes = limits::mib, .timeout = 1s});
  TransactionId inner_id;
  std::string message;
  try {
    hasty.update([&](Transaction& txn) {
      set(txn, p, "outer");
      hasty.update([&](Transaction& inner) {
        inner_id = inner.id();
        set(inner, q, "inner");
        station.route.hold(to_client);
      });
    });
  } catch (const OutcomeUnknown&) {
    ADD_FAILURE() << "no verdict on one id is true of both updates";
  } catch (const Misuse& error) {
    message = error.what();
  }
  station.route.release(to_client);
  pass(moment);
  EXPECT_EQ(truth(q), "inner");
  EXPECT_EQ(truth(p), "0");
  EXPECT_THAT(message, testing::HasSubstr(inner_id.to_string()));
}

TEST_F(OwnOutcome, KC9OneIdDoesNotGiveAwayTheNext) {
  TransactionId guess = a.db.update([](Transaction& txn) { return txn.id(); });
  for (int i = 0; i < 100; ++i) {
    ++guess.sequence;
    EXPECT_THROW(b.db.outcome(guess), Misuse);
    TransactionId next = guess;
    next.sequence += std::uint64_t{1} << sequences::hash_bits;
    EXPECT_THROW(b.db.outcome(next), Misuse);
  }
  int attempts = 0;
  a.db.update([&](Transaction& txn) { set(txn, p, std::to_string(++attempts)); });
  EXPECT_EQ(attempts, 1);
}

class Nested : public Stage {
 protected:
  using Step = std::function<void(Transaction&)>;

  // Says whether `inner` was refused inside an update that has done `outer`, which commits at once.
  bool refused(const Step& outer, const Action& inner) {
    int runs = 0;
    return a.db.update([&](Transaction& txn) {
      if (++runs > 1) throw std::logic_error("the outer update was defeated");
      outer(txn);
      bool misuse = false;
      try {
        inner();
      } catch (const Misuse&) {
        misuse = true;
      }
      set(txn, r, "outer");
      return misuse;
    });
  }
  Action updating(Step step) {
    return [this, step = std::move(step)] { a.db.update(step); };
  }

  const Step read_p = [this](Transaction& txn) { txn.read(p); };
  const Step write_p = [this](Transaction& txn) { set(txn, p, "1"); };
};

TEST_F(Nested, W13AnUpdateThatWouldDefeatOneAroundItIsMisuse) {
  EXPECT_TRUE(refused(read_p, updating(write_p)));
  EXPECT_TRUE(refused(read_p, updating([&](Transaction&) { a.increment(p); })));
  EXPECT_TRUE(refused([&](Transaction& txn) { txn.read_for_update(p); },
                      updating([&](Transaction& txn) { txn.read_for_update(p); })));
  EXPECT_TRUE(refused([&](Transaction& txn) { std::ignore = txn.scan(file).begin(); },
                      updating([&](Transaction& txn) { txn.create(file, {}); })));
  EXPECT_TRUE(refused([&](Transaction& txn) { std::ignore = txn.lookup("keel"); },
                      updating([&](Transaction& txn) { txn.bind("keel", p); })));
  EXPECT_TRUE(refused(read_p, [&] {
    Transaction by_hand = a.db.begin();
    write_p(by_hand);
    by_hand.commit();
  }));
  Transaction earlier = a.db.begin();
  write_p(earlier);
  EXPECT_TRUE(refused(read_p, [&] { earlier.commit(); }));
  EXPECT_EQ(truth(p), "0");
}

TEST_F(Nested, F4SoIsOneThatWouldTakeTheIdOfItsNewObject) {
  ObjectId made{};
  EXPECT_TRUE(refused([&](Transaction& txn) { made = txn.create(file, bytes_of("outer")); },
                      updating([&](Transaction& txn) { txn.create_at(made, {}); })));
  EXPECT_EQ(truth(made), "outer");
  EXPECT_FALSE(refused([&](Transaction& txn) { made = txn.reserve(file, 0); },
                       updating([&](Transaction& txn) { txn.create_at(made, {}); })));
}

TEST_F(Nested, R1MayWriteWhatAnInnerUpdateMadeUnderAnIdThatItDidNotUse) {
  const auto reserved = [&](Transaction& txn) { return txn.reserve(file, 0); };
  const auto undone = [&](Transaction& txn) {
    const Savepoint before = txn.savepoint();
    const ObjectId id = txn.create(file, {});
    txn.roll_back(before);
    return id;
  };
  for (const auto& take : std::vector<std::function<ObjectId(Transaction&)>>{reserved, undone}) {
    ObjectId made{};
    const Step link = [&](Transaction& txn) {
      made = take(txn);
      a.db.update([&](Transaction& inner) { inner.create_at(made, bytes_of("part")); });
      set(txn, made, get(txn, made) + ", linked");
    };
    EXPECT_FALSE(refused(link, [] {}));
    EXPECT_EQ(truth(made), "part, linked");
  }
}

TEST_F(Nested, W13OtherUpdatesGoAhead) {
  EXPECT_FALSE(refused(read_p, [&] { a.increment(p2); }));
  EXPECT_FALSE(refused(write_p, updating(read_p)));

  // Another thread's is not inside it.
  int runs = 0;
  a.db.update([&](Transaction& txn) {
    const std::string seen = get(txn, p);
    if (++runs == 1) a.start_write(p, "thread").get();
    set(txn, q, seen);
  });
  EXPECT_EQ(truth(q), "thread");
}

}  // namespace
}  // namespace strake::sim
