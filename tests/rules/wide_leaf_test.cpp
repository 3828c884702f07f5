#include "base/codec.hpp"
#include "rules/stage.hpp"

namespace strake::sim {
namespace {

class WideLeaf : public Stage {
 protected:
  // A split takes fresh pages many times in a row, and gives up if the log has no room for that.
  WideLeaf() : Stage(with_a_longer_log()) {}
  static ServerOptions with_a_longer_log() {
    ServerOptions options;
    options.store.segment_bytes *= 16;
    return options;
  }

  static std::string key(int number) { return fmt::format("P-{:05}", number); }

  void import() {
    b.db.update([&](Transaction& txn) {
      for (int i = 0; i < 5000; ++i) txn.bind(index, key(i), p);
    });
  }
  void import_with_no_split() {
    Transaction in_the_way = c.db.begin();
    std::ignore = in_the_way.lookup(index, "absent");
    c.exchange();
    c.isolate();  // So it makes no trade.
    import();
    c.rejoin();
    in_the_way.abort();
    c.exchange();
  }
  // Says whether a scan of one key, which it rebinds, loses to `change`.
  bool scan_loses(int scanned, const std::function<void(Transaction&)>& change) {
    Transaction edit = a.db.begin();
    int found = 0;
    for (const auto& binding : edit.scan(index, KeyRange::prefix(key(scanned)))) {
      edit.rebind(index, binding.key, q);
      ++found;
    }
    EXPECT_EQ(found, 1);
    b.db.update(change);
    return a.start_commit(edit).conflicts();
  }

  IndexId index = a.db.update([](Transaction& txn) { return txn.create_index("numbers"); });
};

TEST_F(WideLeaf, E40AScanLocksFewKeysThoughASplitGaveWay) {
  import_with_no_split();
  EXPECT_FALSE(scan_loses(2500, [&](Transaction& txn) {
    for (const int far : {3, 4993}) txn.bind(index, key(far) + "a", p);
  }));
  EXPECT_TRUE(scan_loses(7, [&](Transaction& txn) { txn.bind(index, key(7) + "a", p); }));
}

TEST_F(WideLeaf, AScanLocksFewKeysThoughItsUpdateHasLookedOneUpThere) {
  import_with_no_split();
  Transaction edit = a.db.begin();
  EXPECT_EQ(edit.lookup(index, key(0)), p);
  EXPECT_EQ(std::ranges::distance(edit.scan(index, KeyRange::prefix(key(1)))), 1);
  set(edit, q, "1");
  b.db.update([&](Transaction& txn) { txn.bind(index, key(4993) + "a", p); });
  EXPECT_NO_THROW(edit.commit());
}

TEST_F(WideLeaf, E40OrThoughASplitWasLeftHalfDone) {
  for (const int scanned : {3, 2500}) {
    index = a.db.update([&](Transaction& txn) { return txn.create_index(key(scanned)); });
    // The import and the division arrive, and no drain.
    Connection::Receiver& receiver = b.station.route.connection()->receivers[to_server];
    receiver = [plain = receiver, commits = std::make_shared<int>()](Connection& connection,
                                                                     const Packet& packet) {
      if (packet.kind == Packet::Kind::frame &&
          std::holds_alternative<protocol::Commit>(
              decode<protocol::ClientMessage>(packet.frame.bytes()).request) &&
          ++*commits == 3) {
        for (const Direction direction : {to_server, to_client}) connection.sever(direction, true);
      } else {
        plain(connection, packet);
      }
    };
    import();
    EXPECT_FALSE(scan_loses(scanned, [&](Transaction& txn) { txn.rebind(index, key(4993), r); }));
  }
}

// Upkeep locks a header for update, and leaves it alone if the leaf has changed meanwhile.
using UnusedWriteLock = PatientStage;

TEST_F(UnusedWriteLock, FailsNoReaderOfARetainedCopyWhileItsCommitIsForced) {
  a.retain({p});
  Transaction writer = b.db.begin();
  std::ignore = writer.read_for_update(p);
  set(writer, q, "and not p");
  stall_disk();
  auto written = b.start_commit(writer);
  Transaction reader = a.db.begin();
  set(reader, r, get(reader, p));
  auto read = a.start_commit(reader);
  resume_disk();
  EXPECT_FALSE(written.conflicts());
  EXPECT_NO_THROW(read.get());
}

}  // namespace
}  // namespace strake::sim
