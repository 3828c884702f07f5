// Commits that wait for the store to read or measure a page of theirs.
#include "base/probe.hpp"
#include "rules/raw_client.hpp"
#include "rules/stage.hpp"

namespace strake::sim {
namespace {

using protocol::Cause;

// The page of p is too large to stay in the server's memory.
class ColdPage : public Stage {
 protected:
  explicit ColdPage(Serial chunks = 8, const ServerOptions& options = {.maintainers = 2})
      : Stage(options) {
    for (Serial i = 0; i < chunks; ++i) {
      EXPECT_EQ(commit(editor, put(nth(i), chunk)), std::nullopt);
      neighbour.send(protocol::Ping{});
    }
    pass(3s);
    for (RawClient* client : {&editor, &neighbour}) client->ask(protocol::Ping{});
  }

  [[nodiscard]] ObjectId nth(Serial i) const { return ObjectId{fmt::underlying(p) + i}; }
  static Redo put(ObjectId id, std::string_view text) {
    RedoBuilder redo;
    redo.put(id, Kind::plain, bytes_of(text));
    return redo.finish();
  }
  [[nodiscard]] Redo patch() const {
    RedoBuilder redo;
    redo.patch(p, 0, bytes_of("!"));
    return redo.finish();
  }
  std::optional<Cause> commit(RawClient& client, Redo redo) {
    const protocol::Key key = ++last_key;
    return cause_of(client.ask(protocol::Commit{key, key, std::move(redo)}, {.begun = {{key}}}));
  }
  // Has the page read for a commit, which goes no further.
  protocol::Key begin_patch() {
    const protocol::Key key = ++last_key;
    EXPECT_EQ(cause_of(editor.ask(protocol::CommitPart{key, patch()}, {.begun = {{key}}})),
              std::nullopt);
    pass(1s);
    return key;
  }
  void rot() {
    auto& images = server.disk().contents("pages/images");
    std::ranges::replace(images, std::byte{'c'}, std::byte{'d'});
  }
  // Says whether the commit is made in the end. Others must not wait for it.
  bool commits_aside(const Redo& redo) {
    int slow_reads = 0;
    stall_disk([&](const SimDisk::Operation& operation) {
      const bool slow =
          operation.kind == SimDisk::Operation::Kind::read && operation.name == "pages/images";
      slow_reads += slow ? 1 : 0;
      return slow;
    });
    auto waiting = a.start([&] { return commit(editor, redo); });
    for (int i = 0; i < 4; ++i) {
      pass(500ms);
      auto other = b.start([&] { return commit(neighbour, put(r, "1")); });
      EXPECT_TRUE(other.done_within(200ms));
      if (!other.done()) resume_disk();
      EXPECT_EQ(other.get(), std::nullopt);
    }
    EXPECT_FALSE(waiting.done());
    EXPECT_EQ(slow_reads, 1) << "one slow sector keeps one thread";
    resume_disk();
    return waiting.get() == std::nullopt;
  }

  const std::string chunk = std::string(limits::stored_object, 'c');
  protocol::Key last_key = 0;
  RawClient editor{world, "editor"};
  RawClient neighbour{world, "neighbour"};
};

TEST_F(ColdPage, AA3ACommitDoesNotGoByTheReadForAnother) {
  const protocol::Key key = begin_patch();
  editor.ask(protocol::Ping{}, {.ended = {key}});
  rot();
  EXPECT_EQ(commit(editor, patch()), Cause::corrupt);
}

TEST_F(ColdPage, AA3NorByItsOwnOnceThePageIsFoundDamaged) {
  const protocol::Key key = begin_patch();
  rot();
  EXPECT_THROW((void)truth(p), Corrupt);
  EXPECT_EQ(cause_of(editor.ask(protocol::Commit{key, key})), Cause::corrupt);
}

TEST_F(ColdPage, AS4APatchMayBeRerunWhileTheWholeDiskFails) {
  server.before_disk = [](const SimDisk::Operation& operation) {
    return operation.kind == SimDisk::Operation::Kind::read && operation.name == "pages/images";
  };
  EXPECT_EQ(commit(editor, patch()), Cause::unavailable);
  server.before_disk = nullptr;
  EXPECT_EQ(commit(editor, patch()), std::nullopt);
  EXPECT_EQ(truth(p), "!" + chunk.substr(1));
}

TEST_F(ColdPage, AA7ASlowReadHoldsUpNoOtherCommit) {
  EXPECT_TRUE(commits_aside(patch()));
  EXPECT_EQ(truth(p), "!" + chunk.substr(1));
}

TEST_F(ColdPage, AX1ACrowdThatWaitsDoesNotKeepTheCoreBusy) {
  constexpr Serial crowd = 1000;
  RedoBuilder parts;
  for (Serial i = 0; i < crowd; ++i) parts.put(nth(8 + i), Kind::plain, bytes_of("0"));
  ASSERT_EQ(commit(editor, parts.finish()), std::nullopt);
  pass(3s);
  const std::uint64_t commits = counter("commits");
  stall_disk([](const SimDisk::Operation& operation) {
    return operation.kind == SimDisk::Operation::Kind::read && operation.name == "pages/images";
  });
  for (Serial i = 0; i < crowd; ++i) {
    RedoBuilder redo;
    redo.patch(nth(8 + i), 0, bytes_of("1"));
    const protocol::Key key = ++last_key;
    editor.send(protocol::Commit{key, key, redo.finish()}, {.begun = {{key}}});
  }
  pass(1s);
  const auto& tries = probes().at("commit waits for its page");
  const std::uint64_t before = tries;
  pass(100ms);
  EXPECT_GT(tries - before, crowd);
  EXPECT_LT(tries - before, 10 * crowd);
  resume_disk();
  pass(1s);
  EXPECT_EQ(counter("commits"), commits + crowd);
}

class ColdPageAndReader : public ColdPage {
 protected:
  ColdPageAndReader() : ColdPage(8, {.maintainers = 1, .readers = 1}) {}
};

TEST_F(ColdPageAndReader, AL2CleaningGoesOnWhileEveryReaderWaits) {
  bool stalled = false;
  stall_disk([&](const SimDisk::Operation& operation) {
    return operation.kind == SimDisk::Operation::Kind::read && operation.name == "pages/images" &&
           !std::exchange(stalled, true);
  });
  auto waiting = a.start([&] { return commit(editor, patch()); });
  pass(500ms);
  // Many times what the log and the backlog have room for.
  auto edits = b.start([&] {
    for (int i = 0; i < 20; ++i) ASSERT_EQ(commit(neighbour, put(r, chunk)), std::nullopt);
  });
  for (int i = 0; i < 20 && !edits.done_within(500ms); ++i) editor.send(protocol::Ping{});
  EXPECT_TRUE(edits.done());
  EXPECT_FALSE(waiting.done());
  resume_disk();
  edits.get();
  EXPECT_EQ(waiting.get(), std::nullopt);
}

// A chunk is then tried on the page, before it is admitted.
class FullPage : public ColdPage {
 protected:
  FullPage() : ColdPage(63) {}
};

TEST_F(FullPage, AA7ASlowTrialHoldsUpNoOtherCommit) { EXPECT_TRUE(commits_aside(put(p, chunk))); }

TEST_F(FullPage, AA7ATrialIsNotOutrunByEditsOfItsPage) {
  server.slowest_disk_operation = 2ms;
  bool done = false;
  RedoBuilder erase;
  erase.erase(nth(70));
  auto edits = b.start([&, redo = erase.finish()] {
    while (!done) ASSERT_EQ(commit(neighbour, redo), std::nullopt);
  });
  server.before_disk = [this](const SimDisk::Operation& operation) {
    if (operation.kind == SimDisk::Operation::Kind::read) pass(50ms);
    return false;
  };
  auto tried = a.start([&] { return commit(editor, put(p, chunk)); });
  EXPECT_TRUE(tried.done_within(3s));
  done = true;
  EXPECT_EQ(tried.get(), std::nullopt);
  edits.get();
}

}  // namespace
}  // namespace strake::sim
