#include "core/sessions/history_signer.hpp"
#include "rules/raw_client.hpp"
#include "rules/stage.hpp"

namespace strake::sim {
namespace {

using protocol::Cause;
using protocol::Failure;
using testing::HasSubstr;
using Exit = ServerProcess::Exit;

bool forces_log(const SimDisk::Operation& operation) {
  return operation.kind == SimDisk::Operation::Kind::force && operation.name.starts_with("log/");
}

Redo put(ObjectId id, std::string_view text) {
  RedoBuilder builder;
  builder.put(id, Kind::plain, bytes_of(text));
  return builder.finish();
}

using S1 = Stage;

TEST_F(S1, NothingUnforcedIsVisible) {
  Transaction txn = a.db.begin();
  const TransactionId id = txn.id();
  set(txn, p, "1");
  stall_disk();
  auto commit = a.start_commit(txn);
  EXPECT_EQ(b.read(p), "0");
  auto locked_read =
      b.start([&] { return b.db.update([&](Transaction& t) { return get(t, p); }); });
  auto outcome = c.start([&] { return c.db.outcome(id).outcome; });
  pass(2s);
  EXPECT_FALSE(commit.done());
  EXPECT_FALSE(locked_read.done());
  EXPECT_FALSE(outcome.done());

  resume_disk();
  EXPECT_EQ(locked_read.get(), "1");
  EXPECT_EQ(outcome.get(), Outcome::committed);
}

TEST_F(S1, RecoveryForcesTheLogThatItFound) {
  int found = 0;
  for (int round = 1; round <= 16; ++round) {
    // The process dies between writing a commit and forcing it, and later the power fails.
    server.before_disk = [&](const SimDisk::Operation& operation) {
      if (forces_log(operation)) server.crash(Crash::kill);
      return false;
    };
    Transaction txn = a.db.begin();
    set(txn, p, std::to_string(round));
    auto commit = a.start_commit(txn);
    ASSERT_TRUE(scheduler.wait_until([&] { return !server.running(); }, 2s));
    restart_server(Crash::kill);
    const std::string seen = truth(p);
    found += seen == std::to_string(round) ? 1 : 0;
    restart_server(Crash::power_loss);
    ASSERT_TRUE(server.serving());
    ASSERT_EQ(truth(p), seen);
    a.write({q}, "reconnected");
  }
  EXPECT_GT(found, 0);
}

class S2 : public Stage {
 protected:
  protocol::Reply commit(Redo redo) {
    return forger.ask(protocol::Commit{1, 1, std::move(redo)}, {.begun = {{.key = 1}}});
  }
  RawClient forger{world, "forger"};
};

TEST_F(S2, RedoForIdsThatWereNeverHandedOutIsRefused) {
  EXPECT_EQ(cause_of(commit(put(object_id(page_of(p) + 100, 1), "forged"))), Cause::misuse);
  restart_server();
  EXPECT_EQ(truth(p), "0");
}

TEST_F(S2, PartsThatShareAPageAreRefused) {
  forger.ask(protocol::CommitPart{2, put(p, "1")}, {.begun = {{.key = 2}}});
  EXPECT_EQ(cause_of(forger.ask(protocol::Commit{2, 1, put(p2, "1")})), Cause::misuse);
  EXPECT_EQ(truth(p), "0");
}

TEST_F(S2, ACommitThatAskedForNoLocksStillWaitsForThem) {
  Transaction reader = a.db.begin();
  ASSERT_EQ(get(reader, p), "0");
  a.exchange();
  EXPECT_GT(timed([&] { EXPECT_EQ(cause_of(commit(put(p, "1"))), std::nullopt); }),
            settings.first_patience / 2);
  EXPECT_THROW((set(reader, p, "lost update"), reader.commit()), Conflict);
}

class S3 : public Stage {
 protected:
  Pending<CommitNumber> commit_in_flight() {
    Transaction txn = a.db.begin();
    id = txn.id();
    set(txn, p, "1");
    a.hold(to_server);
    return a.start_commit(txn);
  }
  TransactionId id;
};

TEST_F(S3, ACommitThatArrivesAfterAbortedIsRejected) {
  auto commit = commit_in_flight();
  ASSERT_EQ(b.db.outcome(id).outcome, Outcome::aborted);
  a.rejoin();
  EXPECT_THROW(commit.get(), Unavailable);
  EXPECT_EQ(truth(p), "0");
}

TEST_F(S3, AbortedHoldsAcrossARestart) {
  auto commit = commit_in_flight();
  ASSERT_EQ(b.db.outcome(id).outcome, Outcome::aborted);
  restart_server();
  a.rejoin();
  EXPECT_THROW(commit.get(), Error);
  EXPECT_THROW(a.db.update([&](Transaction& txn) { set(txn, p, "1"); }, {.id = id}), Unavailable);
  EXPECT_EQ(b.db.outcome(id).outcome, Outcome::aborted);
  EXPECT_EQ(truth(p), "0");
}

class S4 : public Stage {
 protected:
  // Flips a bit in each place where a folder's files hold `text`, and says how many there were.
  int damage(const std::string& folder, std::string_view text) {
    int places = 0;
    for (const std::string& name : server.disk().list(folder)) {
      const std::span bytes(server.disk().contents(name));
      for (std::size_t at = 0; (at = text_of(bytes).find(text, at)) != std::string::npos;
           ++places) {
        bytes[at] ^= std::byte{1};
      }
    }
    return places;
  }
};

TEST_F(S4, AFullDiskRefusesCommitsUntilThereIsRoom) {
  server.disk().set_capacity(server.disk().used_bytes());
  const std::string ballast(20 * limits::kib, '.');
  int saved = 0;
  const auto save = [&] {
    a.db.update([&](Transaction& txn) {
      txn.create(file, bytes_of(ballast));
      set(txn, q, std::to_string(saved + 1));
    });
    ++saved;
  };
  EXPECT_THROW(while (saved < 1000) save(), StorageFull);
  EXPECT_THAT(server.exits, testing::IsEmpty());
  restart_server();
  EXPECT_EQ(truth(q), std::to_string(saved));

  server.disk().set_capacity(std::uint64_t{1} << 40);
  pass(2s);
  save();
  EXPECT_EQ(truth(q), std::to_string(saved));
}

class DroppedFile : public Stage {
 protected:
  void SetUp() override {
    parts = a.db.update([](Transaction& txn) { return txn.create_file("parts"); });
    // Enough for a commit in several parts.
    a.db.update([&](Transaction& txn) {
      ids.clear();
      while (ids.size() < limits::redo_part / 4) ids.push_back(txn.create(parts, Bytes()));
    });
    a.db.update([&](Transaction& txn) { txn.erase(ids.front()); });
    ids.erase(ids.begin());
    std::ranges::sort(ids);
  }

  void drop() {
    b.db.update([](Transaction& txn) { txn.drop_file("parts"); });
  }
  [[nodiscard]] std::uint64_t logged() { return status().at("store").at("log_bytes_written"); }
  [[nodiscard]] std::ptrdiff_t left() {
    return c.db.view([&](View& view) {
      return std::ranges::count_if(ids, [&](ObjectId id) { return view.contains(id); });
    });
  }

  FileId parts{};
  std::vector<ObjectId> ids;
};

// So it fits into the log that any release has left on a full disk.
TEST_F(DroppedFile, AC7TakesLogForItsPagesAndNotForItsObjects) {
  const std::uint64_t before = logged();
  drop();
  EXPECT_LT(logged() - before, ids.size());
  restart_server();
  EXPECT_EQ(left(), 0);
}

TEST_F(DroppedFile, AC7AWatchStillHearsOfEachObjectAndOfNoOther) {
  Watch watch = c.db.watch(parts);
  drop();
  const News news = watch.next(10s);
  EXPECT_TRUE(std::ranges::equal(news.changes, ids, {}, &Change::object)) << news.changes.size();
}

TEST_F(DroppedFile, AC7ADropThatIsRolledBackErasesNothing) {
  b.db.update([&](Transaction& txn) {
    txn.erase(ids[0]);
    txn.erase(ids[1]);
    const Savepoint before = txn.savepoint();
    txn.drop_file("parts");
    txn.roll_back(before);
  });
  EXPECT_EQ(left(), std::ssize(ids) - 2);
}

TEST_F(S4, AFailedForceStopsTheServerWithNothingAcknowledged) {
  a.write({p}, "1");
  Transaction txn = a.db.begin();
  const TransactionId id = txn.id();
  set(txn, p, "2");
  server.before_disk = forces_log;
  auto commit = a.start_commit(txn);
  EXPECT_THROW(commit.get(), OutcomeUnknown);
  ASSERT_EQ(server.exits.size(), 1U);
  EXPECT_EQ(server.exits[0].first, Exit::disk_error);
  restart_server();
  EXPECT_EQ(truth(p), b.db.outcome(id).outcome == Outcome::committed ? "2" : "1");
}

TEST_F(S4, DamageBeforeTheTailRefusesTheStartAndNamesThePlace) {
  stall_disk([](const SimDisk::Operation& operation) {
    const bool marks_the_end = operation.name.starts_with("state/state-owner-") ||
                               operation.kind == SimDisk::Operation::Kind::force_folder;
    return !operation.name.starts_with("log") && !marks_the_end;
  });
  for (const char* text : {"to be damaged", "later", "later still"}) a.write({p}, text);
  server.crash(Crash::kill);
  resume_disk();
  server.stop(Crash::kill);
  ASSERT_GT(damage("log", "to be damaged"), 0);
  start_server();
  ASSERT_FALSE(server.serving());
  EXPECT_THAT(server.exits.at(0).second, HasSubstr("log/"));
  EXPECT_THAT(server.exits.at(0).second, HasSubstr("others follow"));
}

TEST_F(S4, ADamagedPageIsNeverServed) {
  a.write({p}, "to be damaged");
  const std::uint64_t written = status()["commit"];
  while (status()["store"]["checkpoint"] < written) a.write({q}, std::string(1500, 'q'));
  server.stop(Crash::kill);
  ASSERT_GT(damage("pages", "to be damaged"), 0);
  start_server();
  EXPECT_THROW((void)truth(p), Corrupt);
}

TEST_F(S4, ADamagedPageThatIsOnlyReferredToFailsNobody) {
  a.write({p}, "to be damaged");
  const std::array references{p, q};
  a.write({r}, text_of(std::as_bytes(std::span(references))));
  const std::uint64_t written = status()["commit"];
  while (status()["store"]["checkpoint"] < written) a.write({q}, std::string(1500, 'q'));
  server.stop(Crash::kill);
  ASSERT_GT(damage("pages", "to be damaged"), 0);
  start_server();
  b.db.view([&](View& view) {
    view.prefetch({&r, 1}, Follow{});
    EXPECT_EQ(view.read(q).size(), 1500);
    EXPECT_THROW(view.read(p), Corrupt);
  });
  EXPECT_EQ(truth(r).size(), sizeof references);
}

using S5 = Stage;

TEST_F(S5, AServerOnAnEmptyDiskDoesNotStart) {
  server.stop(Crash::kill);
  server.replace_disk(std::make_unique<SimDisk>(1));
  start_server();
  EXPECT_EQ(server.exits.at(0).first, Exit::refused_to_start);
  EXPECT_EQ(server.disk().used_bytes(), 0U);
}

TEST_F(S5, AServerThatAClientShowsToBeBehindStops) {
  auto old_disk = server.disk().clone();
  a.write({p}, "1");
  server.stop(Crash::kill);
  server.replace_disk(std::move(old_disk));
  start_server();
  pass(2 * lease);
  EXPECT_THROW(a.read(p), Unavailable);
  EXPECT_EQ(server.exits.at(0).first, Exit::halted);
}

TEST_F(S5, W8AClientThatOnlyReadFromACopyDoesNotStopTheRealServer) {
  a.write({p}, "1");
  server.stop(Crash::kill);
  auto real_disk = server.disk().clone();
  start_server();
  pass(2 * lease);
  ASSERT_EQ(a.read(p), "1");
  server.stop(Crash::kill);
  server.replace_disk(std::move(real_disk));
  start_server();
  pass(2 * lease);
  EXPECT_EQ(a.read(p), "1");
  EXPECT_TRUE(server.exits.empty());
}

TEST_F(S5, AnOldDiskThatHasReusedTheCommitNumbersStopsToo) {
  auto old_disk = server.disk().clone();
  a.write({p}, "1");
  server.stop(Crash::kill);
  start_server();
  const CommitNumber seen = server.store().newest().commit();
  const protocol::Witness witness = core::HistorySigner(settings, server.store()).attest(seen);

  Store other(*old_disk, StoreOptions::tiny(), 1);
  ASSERT_LT(other.newest().commit(), seen);
  EXPECT_EQ(core::HistorySigner(settings, other).judge({.witness = witness}, seen + 5),
            Currency::behind);
}

class S6 : public PatientStage {
 protected:
  static ServerOptions small_limits() {
    ServerOptions options;
    options.core.sessions = 5;
    options.core.waiting_requests = 16;
    options.core.locked_ranges = 1000;
    return options;
  }
  S6() : PatientStage(small_limits()) {}
};

TEST_F(S6, AClientThatPilesUpRequestsLosesItsSession) {
  stall_disk();
  auto write = a.start_write(p, "1");
  RawClient flooder(world, "flooder");
  for (int i = 0; i < 20; ++i) flooder.send(protocol::AskOutcome{a.db.new_transaction_id()});
  pass(moment);
  EXPECT_TRUE(flooder.closed());
  resume_disk();
  write.get();
}

TEST_F(S6, LocksAreLimited) {
  ObjectSet scattered;
  for (Serial serial = 0; serial < 4000; serial += 2) scattered.add(serial);
  RawClient greedy(world, "greedy");
  const protocol::Fetch fetch{.key = 1, .pages = {{.page = page_of(p), .objects = scattered}}};
  EXPECT_EQ(cause_of(greedy.ask(fetch, {.begun = {{.key = 1}}})), Cause::limit_exceeded);
  EXPECT_LT(timed([&] { b.write({p}, "1"); }), 100ms);
}

TEST_F(S6, SessionsAreLimited) {
  const RawClient fourth(world, "fourth");
  const RawClient fifth(world, "fifth");
  const RawClient sixth(world, "sixth");
  EXPECT_FALSE(fifth.closed());
  EXPECT_TRUE(sixth.closed());
}

TEST_F(S6, AClientThatNeverReadsDelaysNobodyElse) {
  a.hold(to_client);
  auto stuck = a.start([&] { a.db.begin_view().prefetch(objects.many); });
  EXPECT_LT(timed([&] { b.increment(p); }), 100ms);
}

}  // namespace
}  // namespace strake::sim
