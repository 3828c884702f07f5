#include "base/codec.hpp"
#include "rules/stage.hpp"

namespace strake::sim {
namespace {

class UploadFault : public Stage {
 protected:
  static constexpr Duration timeout = 2s;

  [[nodiscard]] Upload uploaded(Database& db) const {
    Upload upload = db.upload();
    upload.append(bytes_of(mesh));
    return upload;
  }

  void sweep_after_a_restart() {
    restart_server();
    pass(10s);
    std::ignore = uploaded(b.db);
  }

  const std::string mesh = std::string((2 * limits::mib) + 1, 'm');
  Workstation& station = world.add_workstation("hasty");
  Database hasty = world.connect(station, {.cache_bytes = limits::mib, .timeout = timeout});
};

TEST_F(UploadFault, E3AnUnansweredBatchIsNotTheCallersCommit) {
  std::ignore = uploaded(hasty);  // So that the log has room, and the next batch enters it.
  pass(1s);
  Connection::Receiver& receiver = station.route.connection()->receivers[to_server];
  receiver = [this, plain = receiver](Connection& connection, const Packet& packet) {
    if (packet.kind == Packet::Kind::frame &&
        std::holds_alternative<protocol::Commit>(
            decode<protocol::ClientMessage>(packet.frame.bytes()).request)) {
      stall_disk();
    }
    plain(connection, packet);
  };
  EXPECT_THROW(std::ignore = uploaded(hasty), Unavailable);
  resume_disk();
  pass(1s);

  Upload upload = hasty.upload();
  EXPECT_THROW(hasty.update([&](Transaction&) { upload.append(bytes_of(mesh)); }), Unavailable);
  resume_disk();
}

TEST_F(UploadFault, R7ABatchThatFailsWithinAWriteFailsItsTransaction) {
  std::vector<Upload> uploads;
  for (std::size_t ends = 0; ends <= limits::upload_tails; ends += mesh.size() - 1) {
    uploads.push_back(hasty.upload());
    uploads.back().append(bytes_of(mesh).subspan(1));
  }
  Transaction txn = hasty.begin();
  set(txn, q, "half");
  for (const Upload& upload : std::span(uploads).subspan(1)) txn.write(p, upload);
  station.route.hold(to_client);
  EXPECT_THROW(txn.write(p, uploads.front()), Unavailable);
  station.route.release(to_client);
  pass(moment);
  EXPECT_THROW(txn.commit(), Unavailable);
  EXPECT_EQ(truth(q), "0");
  EXPECT_EQ(hasty.counters().sessions, 1U);
}

TEST_F(UploadFault, BB1AnUpdateThatIsOverruledWhileItUploadsIsRerun) {
  for (const bool batch_before : {false, true}) {
    int runs = 0;
    a.db.update([&](Transaction& txn) {
      std::ignore = txn.read(q);
      Upload upload = a.db.upload();
      if (batch_before) upload.append(bytes_of(mesh));
      if (++runs == 1) b.start_write(q, "B").get();
      upload.append(bytes_of(mesh + mesh));
      txn.write(p, upload);
    });
    EXPECT_EQ(runs, 2);
    EXPECT_EQ(truth(p).size(), (batch_before ? 3 : 2) * mesh.size());
  }
}

TEST_F(UploadFault, BP1AnUpdateWhoseUploadWentWithItsSessionIsRerun) {
  int runs = 0;
  a.db.update([&](Transaction& txn) {
    Upload upload = uploaded(a.db);
    if (++runs == 1) sweep_after_a_restart();
    upload.append(bytes_of(mesh));
    txn.write(p, upload);
  });
  EXPECT_EQ(runs, 2);
  EXPECT_TRUE(truth(p) == mesh + mesh);
}

TEST_F(UploadFault, BT1SoIsOneThatMadeItLateAndPublishesItInAnInnerUpdate) {
  int runs = 0;
  a.db.update([&](Transaction&) {
    const bool first = ++runs == 1;
    if (first) sweep_after_a_restart();
    const Upload upload = uploaded(a.db);
    if (first) sweep_after_a_restart();
    a.db.update([&](Transaction& inner) { inner.write(p, upload); });
  });
  EXPECT_EQ(runs, 2);
  EXPECT_TRUE(truth(p) == mesh);
}

TEST_F(UploadFault, BT1ItsOwnExceptionStillCancelsIt) {
  const auto body = [&](Transaction&) {
    Upload upload = uploaded(a.db);
    sweep_after_a_restart();
    EXPECT_THROW(upload.append(bytes_of(mesh)), NotFound);
    throw std::domain_error("cancelled");
  };
  EXPECT_THROW(a.db.update(body), std::domain_error);
}

TEST_F(UploadFault, BP1OneThatCannotMakeItAgainIsNot) {
  Upload upload = uploaded(a.db);
  const auto body = [&](Transaction&) {
    sweep_after_a_restart();
    upload.append(bytes_of(mesh));
  };
  EXPECT_THROW(a.db.update(body), NotFound);
}

TEST_F(UploadFault, E43ItCarriesOnAfterAResetThatOnlyTheClientSees) {
  Upload upload = uploaded(a.db);
  a.reset(to_client);
  upload.append(bytes_of(mesh));
  a.reset(to_client);
  a.db.update([&](Transaction& txn) { txn.write(p, upload); });
  EXPECT_TRUE(truth(p) == mesh + mesh);
}

TEST_F(UploadFault, E43ASweepSparesTheConnectionsOwn) {
  const Upload first = uploaded(a.db);
  restart_server();
  pass(2s);
  const Upload second = uploaded(a.db);
  a.db.update([&](Transaction& txn) { txn.write(p, first); });
  EXPECT_TRUE(truth(p) == mesh);
}

TEST_F(UploadFault, E43ManyWaitOnceForAServerThatHasGone) {
  const std::array<Action, 2> faults{[&] { server.machine().pause(); },
                                     [&] { server.crash(Crash::kill); }};
  for (const Action& fault : faults) {
    Duration struck{};
    const auto body = [&](Transaction& txn) {
      for (int i = 0; i < 4; ++i) txn.create(file, uploaded(hasty));
      Upload last = uploaded(hasty);
      fault();
      struck = now();
      last.append(bytes_of(mesh));
    };
    EXPECT_THROW(hasty.update(body), Unavailable);
    EXPECT_LT(now() - struck, timeout * 3 / 2);
    server.machine().resume();
    pass(1s);
  }
}

TEST_F(UploadFault, ASmallOneIsGoodForOneCommitToo) {
  for (const bool answered : {true, false}) {
    Upload upload = a.db.upload();
    upload.append(bytes_of("mesh"));
    a.db.update([&](Transaction& tx) {
      const Savepoint before = tx.savepoint();
      tx.write(p, upload);
      tx.roll_back(before);
    });
    const auto save = [&] { a.db.update([&](Transaction& tx) { tx.write(p, upload); }); };
    stall_disk();
    auto saving = a.start(save);
    if (!answered) a.reset(to_client);
    pass(moment);
    resume_disk();
    saving.get();
    EXPECT_THROW(save(), NotFound);
  }
}

TEST_F(UploadFault, OneOfAnySizeMakesOneObject) {
  for (const std::size_t size : {std::size_t{4}, 3 * limits::mib}) {
    Upload upload = a.db.upload();
    upload.append(bytes_of(std::string(size, 'm')));
    a.db.update([&](Transaction& tx) {
      const Savepoint before = tx.savepoint();
      tx.write(q, upload);
      tx.roll_back(before);
      tx.write(p, upload);
      EXPECT_THROW(tx.write(q, upload), NotFound);
    });
    EXPECT_EQ(truth(p).size(), size);
    EXPECT_EQ(truth(q), "0");
  }
}

TEST_F(UploadFault, MG4EvenIfTheProgramNeverLearnsOfThatCommit) {
  for (const Direction lost : {to_client, to_server}) {
    Upload upload = a.db.upload();
    upload.append(bytes_of("mesh"));
    Transaction first = a.db.begin();
    first.write(p, upload);
    a.hold(lost);
    auto commit = a.start_commit(first);
    pass(2 * lease);
    a.reset(to_client);
    a.rejoin();
    EXPECT_THROW(commit.get(), OutcomeUnknown);
    const auto again = [&] { a.db.update([&](Transaction& tx) { tx.write(q, upload); }); };
    if (lost == to_server) again();
    EXPECT_THROW(again(), NotFound);
    EXPECT_EQ(truth(q), lost == to_server ? "mesh" : "0");
  }
}

TEST_F(UploadFault, NB5EvenIfTwoCommitsOverlap) {
  Upload upload = a.db.upload();
  upload.append(bytes_of("mesh"));
  Transaction first = a.db.begin();
  Transaction second = a.db.begin();
  first.write(p, upload);
  second.write(q, upload);
  stall_disk();
  auto one = a.start_commit(first);
  auto other = a.start_commit(second);
  resume_disk();
  one.get();
  EXPECT_THROW(other.get(), NotFound);
  EXPECT_EQ(truth(q), "0");
}

}  // namespace
}  // namespace strake::sim
