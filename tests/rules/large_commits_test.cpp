// A large commit holds up nobody whom it does not concern, whether it is arriving or being logged.
#include <deque>

#include "rules/raw_client.hpp"
#include "rules/stage.hpp"

namespace strake::sim {
namespace {

using protocol::Cause;

std::vector<ObjectId> create_chunks(Transaction& txn, FileId file, std::size_t bytes) {
  std::vector<ObjectId> ids(bytes / limits::stored_object);
  for (ObjectId& id : ids) id = txn.create(file, bytes_of(std::string(limits::stored_object, 'x')));
  return ids;
}

class Uploads : public Stage {
 protected:
  static constexpr std::size_t room = 4 * limits::mib;

  Uploads() : Stage({.core = {.waiting_redo_bytes = room}, .store = {}}) {}

  // Begins a commit that takes so many bytes of the room.
  void park(RawClient& client, protocol::Key key, std::size_t bytes = room / 4) {
    RedoBuilder redo;
    const std::string text(bytes / objects.many.size() / 2 - 16, 'x');
    for (const ObjectId id : objects.many) {
      redo.put(id, Kind::plain, bytes_of(text));
      redo.put(ObjectId{fmt::underlying(id) + 1}, Kind::plain, bytes_of(text));
    }
    ASSERT_EQ(cause_of(client.ask(protocol::CommitPart{key, redo.finish()}, {.begun = {{key}}})),
              std::nullopt);
  }
  // In one attempt.
  void save(std::size_t bytes) {
    Transaction txn = a.db.begin();
    set(txn, p, std::string(1000, 'x'));
    create_chunks(txn, file, bytes);
    txn.commit();
  }
};

TEST_F(Uploads, U1OfOneSessionCannotTakeAllTheRoom) {
  RawClient greedy(world, "greedy");
  for (protocol::Key key = 1; key <= 4; ++key) park(greedy, key);
  EXPECT_NO_THROW(save(0));
  EXPECT_NO_THROW(save(room / 8));
  EXPECT_FALSE(greedy.closed());
}

TEST_F(Uploads, U1KeepTheirRoomOnlyUntilTheyStall) {
  std::deque<RawClient> clients;
  for (int i = 0; i < 4; ++i) park(clients.emplace_back(world, std::to_string(i)), 1);
  EXPECT_NO_THROW(save(0));
  EXPECT_THROW(save(room / 8), Unavailable);
  pass(2s);
  EXPECT_NO_THROW(save(room / 8));
}

TEST_F(Uploads, AP2OneThatKeepsPaceIsNotAbortedForItsSize) {
  std::deque<RawClient> clients;
  for (int i = 0; i < 3; ++i) park(clients.emplace_back(world, std::to_string(i)), 1, room / 3);
  EXPECT_THROW(save(room / 8), Unavailable);
  EXPECT_EQ(cause_of(clients.front().ask(protocol::Commit{1, 1})), std::nullopt);
}

TEST_F(Uploads, AA1LeaveRoomForAnEditOfTwoParts) {
  std::deque<RawClient> clients;
  for (int i = 0; i < 4; ++i) park(clients.emplace_back(world, std::to_string(i)), 1);
  RawClient editor(world, "editor");
  RedoBuilder redo;
  redo.put(p, Kind::plain, bytes_of(std::string(60'000, 'x')));
  EXPECT_EQ(cause_of(editor.ask(protocol::CommitPart{1, redo.finish()}, {.begun = {{1}}})),
            std::nullopt);
  EXPECT_EQ(cause_of(editor.ask(protocol::Commit{1, 1})), std::nullopt);
}

class UploadTurns : public Stage {
 protected:
  static constexpr std::size_t size = 8 * limits::mib;

  // Two whole commits are more than the server takes at once.
  explicit UploadTurns(std::size_t room = limits::kib)
      : Stage({.core = {.waiting_redo_bytes = 2 * size, .large_commit_room = room}, .store = {}}) {}

  // Begins a commit of `id` that never ends.
  static void park(RawClient& client, protocol::Key key, ObjectId id) {
    RedoBuilder redo;
    redo.put(id, Kind::plain, bytes_of(std::string(1500, 'x')));
    client.send(protocol::CommitPart{key, redo.finish()}, {.begun = {{key}}});
  }
};

TEST_F(UploadTurns, U4LargeCommitsArriveOneAtATimeAndASmallOnePassesThem) {
  std::deque<Actor> importers;
  std::deque<Transaction> imports;
  for (int i = 0; i < 4; ++i) {
    imports.push_back(importers.emplace_back(world, std::to_string(i)).db.begin());
    create_chunks(imports.back(), file, size);
  }
  // So slow a disk that each turn lasts for seconds.
  server.before_disk = [this](const SimDisk::Operation& operation) {
    if (operation.kind == SimDisk::Operation::Kind::force && operation.name.starts_with("log"))
      pass(60ms);
    return false;
  };
  std::vector<Pending<CommitNumber>> commits;
  commits.reserve(importers.size());
  for (int i = 0; i < 4; ++i) commits.push_back(importers[i].start_commit(imports[i]));
  pass(500ms);
  EXPECT_EQ(status().at("admission").at("limit"), "memory");
  Transaction small = a.db.begin();
  set(small, p, "1");
  EXPECT_NO_THROW(small.commit());
  EXPECT_TRUE(std::ranges::none_of(commits, &Pending<CommitNumber>::done));
  for (auto& commit : commits) EXPECT_NO_THROW(commit.get());
}

TEST_F(UploadTurns, U4ThatStallHoldOthersUpOnlyForAWhile) {
  Transaction import = a.db.begin();
  create_chunks(import, file, size);
  RawClient stalled(world, "stalled");
  for (protocol::Key key = 1; key <= 20; ++key) park(stalled, key, p);
  pass(100ms);
  auto commit = a.start_commit(import);
  pass(2s);
  EXPECT_FALSE(commit.done());
  pass(4s);
  EXPECT_TRUE(commit.done());
  EXPECT_NO_THROW(commit.get());
  EXPECT_FALSE(stalled.closed());
}

TEST_F(UploadTurns, U4OneThatLosesWhileItIsHeldHearsAtOnce) {
  Transaction import = a.db.begin();
  std::ignore = import.read(p);
  create_chunks(import, file, size);
  RawClient stalled(world, "stalled");
  for (protocol::Key key = 1; key <= 20; ++key) park(stalled, key, p);
  pass(100ms);
  auto commit = a.start_commit(import);
  pass(100ms);
  Transaction small = b.db.begin();
  set(small, p, "1");
  EXPECT_NO_THROW(small.commit());
  pass(100ms);
  EXPECT_TRUE(commit.done());
  EXPECT_THROW(commit.get(), Conflict);
}

TEST_F(UploadTurns, AE5ARerunKeepsItsPlace) {
  server.before_disk = [this](const SimDisk::Operation& operation) {
    if (operation.kind == SimDisk::Operation::Kind::force && operation.name.starts_with("log"))
      pass(20ms);
    return false;
  };
  bool busy = true;
  std::deque<Actor> others;
  for (int i = 0; i < 8; ++i) {
    Actor& importer = others.emplace_back(world, std::to_string(i));
    importer.start([&] {
      while (busy)
        importer.db.update([&](Transaction& txn) { create_chunks(txn, file, size / 4); });
    });
  }
  // It comes round sooner than a turn does from the back of the queue.
  Actor& editor = others.emplace_back(world, "editor");
  editor.start([&] {
    for (; busy; pass(50ms)) editor.write({q}, "1");
  });
  pass(1s);
  Database db =
      world.connect(world.add_workstation("rerun"), {.cache_bytes = limits::mib, .timeout = 10s});
  int runs = 0;
  EXPECT_NO_THROW(db.update([&](Transaction& txn) {
    ++runs;
    std::ignore = txn.read(q);
    create_chunks(txn, file, size / 4);
  }));
  EXPECT_GT(runs, 1);
  busy = false;
}

// The room of a server with 8 GiB, and its commits, at a sixteenth of their size.
class DefaultUploadTurns : public Stage {
 protected:
  explicit DefaultUploadTurns(
      const core::Settings& whole = core::with_room_for_commits({}, 8192 * limits::mib))
      : Stage({.core = {.waiting_redo_bytes = whole.waiting_redo_bytes / 16,
                        .large_commit_room = whole.large_commit_room / 16},
               .store = {}}) {}
};

TEST_F(DefaultUploadTurns, AT2BeginBeforeCommitsAreRefused) {
  std::deque<Actor> importers;
  std::deque<Transaction> imports;
  for (int i = 0; i < 10; ++i) {
    imports.push_back(importers.emplace_back(world, std::to_string(i)).db.begin());
    create_chunks(imports.back(), file, 14 * limits::mib);
  }
  std::vector<Pending<CommitNumber>> commits;
  commits.reserve(importers.size());
  for (int i = 0; i < 10; ++i) commits.push_back(importers[i].start_commit(imports[i]));
  for (auto& commit : commits) EXPECT_NO_THROW(commit.get());
}

class RoomyUploadTurns : public UploadTurns {
 protected:
  RoomyUploadTurns() : UploadTurns(size) {}
};

TEST_F(RoomyUploadTurns, Y2AnEditOfTwoPartsIsNotHeld) {
  RawClient stalled(world, "stalled");
  for (protocol::Key key = 1; key <= 30; ++key) {
    RedoBuilder redo;
    for (Serial i = 0; i < 5; ++i) {
      redo.put(ObjectId{fmt::underlying(p) + i}, Kind::plain, bytes_of(std::string(60'000, 'x')));
    }
    stalled.send(protocol::CommitPart{key, redo.finish()}, {.begun = {{key}}});
  }
  Transaction edit = a.db.begin();
  create_chunks(edit, file, 400 * limits::kib);
  pass(100ms);
  auto commit = a.start_commit(edit);
  EXPECT_TRUE(commit.done_within(200ms));
  EXPECT_NO_THROW(commit.get());
}

// A few hundred pages then wait as long between tries as millions usually do.
class WideCommit : public Stage {
 protected:
  WideCommit() : Stage({.core = {.retry_per_page = 100ms}}) {}
};

TEST_F(WideCommit, K6AsksAgainBeforeTheRoomMadeForItIsGivenBack) {
  Transaction txn = a.db.begin();
  create_chunks(txn, file, 8 * limits::mib);
  auto commit = a.start_commit(txn);
  while (!commit.done_within(100ms)) server.disk().set_now(server.disk().now() + 100ms);
  EXPECT_NO_THROW(commit.get());
}

class LargeCommits : public Stage {
 protected:
  static constexpr std::size_t size = 24 * limits::mib;

  LargeCommits() : Stage({.store = {.min_tail_bytes = 2 * size, .max_tail_bytes = 2 * size}}) {}

  // The disk then takes 20 ms for each part.
  void slow_down() {
    server.before_disk = [this](const SimDisk::Operation& operation) {
      if (operation.kind == SimDisk::Operation::Kind::force && operation.name.starts_with("log"))
        pass(20ms);
      return false;
    };
  }
};

TEST_F(LargeCommits, U2ThatWaitArePassedByASmallOne) {
  std::deque<Actor> importers;
  std::deque<Transaction> imports;
  for (int i = 0; i < 4; ++i) {
    imports.push_back(importers.emplace_back(world, std::to_string(i)).db.begin());
    create_chunks(imports.back(), file, size);
  }
  slow_down();
  std::vector<Pending<CommitNumber>> commits;
  commits.reserve(importers.size());
  for (int i = 0; i < 4; ++i) commits.push_back(importers[i].start_commit(imports[i]));
  pass(1500ms);
  EXPECT_EQ(status().at("admission").at("limit"), "store");
  Transaction small = a.db.begin();
  set(small, p, "1");
  EXPECT_NO_THROW(small.commit());
  EXPECT_TRUE(std::ranges::none_of(commits, &Pending<CommitNumber>::done));
  for (auto& commit : commits) commit.get();
}

// The first fills the cleaner's backlog, and the second waits for room there.
class TwoSaves : public LargeCommits {
 protected:
  static constexpr std::size_t edit_bytes = 900 * limits::kib;

  void start_saves() {
    Transaction& first = saves.emplace_back(b.db.begin());
    Transaction& second = saves.emplace_back(c.db.begin());
    create_chunks(first, file, 2 * size);
    create_chunks(second, file, size);
    slow_down();
    commits.push_back(b.start_commit(first));
    pass(500ms);
    commits.push_back(c.start_commit(second));
  }

  std::deque<Transaction> saves;
  std::vector<Pending<CommitNumber>> commits;
};

TEST_F(TwoSaves, AA1ArePassedByAnEditOfSeveralParts) {
  Transaction edit = a.db.begin();
  create_chunks(edit, file, edit_bytes);
  start_saves();
  pass(1500ms);
  EXPECT_NO_THROW(edit.commit());
  EXPECT_TRUE(std::ranges::none_of(commits, &Pending<CommitNumber>::done));
  for (auto& commit : commits) commit.get();
}

TEST_F(LargeCommits, A1HoldUpOnlyTheRepliesThatTheyConcern) {
  const TransactionId earlier = b.db.new_transaction_id();
  Transaction large = a.db.begin();
  const TransactionId id = large.id();
  set(large, p, "1");
  create_chunks(large, file, size);
  slow_down();
  auto commit = a.start_commit(large);
  pass(500ms);
  auto claim = c.start([&] { return c.db.claim(p); });
  auto verdict = c.start([&] { return c.db.outcome(id); });

  b.db.update([](Transaction& txn) { txn.create_file("new"); });
  EXPECT_TRUE(b.db.claim(q).held());
  EXPECT_EQ(b.db.outcome(earlier).outcome, Outcome::aborted);
  EXPECT_FALSE(commit.done() || claim.done() || verdict.done());
  EXPECT_EQ(verdict.get().outcome, Outcome::committed);
  EXPECT_TRUE(claim.get().held());
  EXPECT_EQ(c.read(p), "1");
  commit.get();
}

}  // namespace
}  // namespace strake::sim
