// Views of revisions that outlast their sessions, and scans that are stepped again after an error.
#include "api/attempt.hpp"
#include "rules/raw_client.hpp"
#include "rules/stage.hpp"
#include "sim/scrubbing.hpp"

namespace strake::sim {
namespace {

class ReadingOn : public Stage {
 protected:
  // Objects of `size` bytes in a new file, each of a letter of its own.
  FileId fill(std::size_t count, std::size_t size) {
    return a.db.update([&](Transaction& txn) {
      const FileId filled = txn.create_file("filled");
      made.clear();
      for (std::size_t i = 0; i < count; ++i) {
        std::string text(size, static_cast<char>('a' + (i % 26)));
        const ObjectId id = txn.create(filled, bytes_of(text));
        made.emplace(id, std::move(text));
      }
      return filled;
    });
  }

  // The connection breaks whenever the server has heard that many more of its messages.
  static void keep_breaking(Actor& actor, unsigned messages) {
    actor.station.route.on_heard = [&actor, messages, heard = 0U]() mutable {
      if (++heard % messages == 0) actor.reset(to_client);
    };
  }

  // The server dies with the actor's next request unanswered.
  void crash_at_next_request(Actor& actor, const Action& call) {
    actor.hold(to_server);
    auto pending = actor.start(call);
    restart_server(Crash::kill);
    actor.rejoin();
    pending.get();
  }

  std::map<ObjectId, std::string> made;
};

TEST_F(ReadingOn, AViewKeepsThePageThatItReadLastThroughARestart) {
  const Scrubbing scrubbing;
  fill(1000, 1500);
  const Revision revision = a.db.create_revision("B");
  a.write({p}, "later");
  View view = b.db.begin_view(revision);
  ASSERT_EQ(get(view, p), "0");
  ASSERT_EQ(get(view, p), "0");
  restart_server();
  b.db.view([&](View& wide) {  // From now on the connection's views begin with larger tables.
    for (const auto& [id, text] : made) ASSERT_EQ(get(wide, id), text);
  });
  view.prefetch(std::array{p});
  EXPECT_EQ(get(view, p), "0");
}

TEST_F(ReadingOn, AComparisonBeginsThroughARestart) {
  const Revision earlier = a.db.create_revision("B");
  a.write({p}, "later");
  View view = b.db.begin_view(a.db.create_revision("C"));
  crash_at_next_request(b, [&] { EXPECT_EQ(std::ranges::distance(view.changes(earlier)), 1); });
  crash_at_next_request(b,
                        [&] { EXPECT_EQ(std::ranges::distance(view.changed_names(earlier)), 0); });
}

TEST_F(ReadingOn, AFailureThatWasThrownOutlastsTheNextSession) {
  const Revision revision = a.db.create_revision("B");
  View view = b.db.begin_view(revision);
  restart_server(Crash::kill);
  pass(1s);
  b.station.interrupted = true;
  EXPECT_THROW(std::ignore = get(view, p), Unavailable);
  b.station.interrupted = false;
  EXPECT_THROW(std::ignore = get(view, p), Unavailable);
}

TEST_F(ReadingOn, SoDoesTheLossOfAResult) {
  View view = b.db.begin_view(a.db.create_revision("B"));
  Scan<Entry> scan = view.scan(file);
  ASSERT_NE(scan.next(), nullptr);
  api::Attempt::interrupt(view);
  restart_server(Crash::kill);
  pass(1s);
  EXPECT_THROW(std::ignore = scan.next(), Unavailable);
  EXPECT_THROW(std::ignore = get(view, q), Unavailable);
}

TEST_F(ReadingOn, AViewDoesNotOutlastASessionThatAnAdministratorEnds) {
  View view = b.db.begin_view(a.db.create_revision("B"));
  const std::uint64_t session = b.db.new_transaction_id().session;
  RawClient administrator(world, "administrator");
  ASSERT_TRUE(std::holds_alternative<protocol::Done>(administrator.ask(protocol::End{session})));
  pass(1s);
  EXPECT_THAT([&] { get(view, p); }, testing::ThrowsMessage<SnapshotExpired>(
                                         testing::HasSubstr("an administrator ended the session")));
}

TEST_F(ReadingOn, AReadOnALinkThatKeepsBreakingEndsAtItsTimeout) {
  const Revision revision = a.db.create_revision("B");
  Actor reader(world, "reader", {.cache_bytes = limits::mib, .timeout = 2s});
  auto read = reader.start([&] {
    reader.db.view(
        [&](View& view) {
          reader.reset(to_client);
          keep_breaking(reader, 3);  // The greeting, the joining and the fetch.
          std::ignore = get(view, p);
        },
        revision);
  });
  EXPECT_FALSE(read.done_within(1900ms));
  EXPECT_TRUE(read.done_within(200ms));
  reader.station.route.on_heard = nullptr;
  EXPECT_THROW(read.get(), Unavailable);
}

TEST_F(ReadingOn, SoDoesAComparison) {
  const Revision earlier = a.db.create_revision("B");
  Actor reader(world, "reader", {.cache_bytes = limits::mib, .timeout = 2s});
  View view = reader.db.begin_view(a.db.create_revision("C"));
  Scan<Difference> changes = view.changes(earlier);
  reader.reset(to_client);
  keep_breaking(reader, 4);  // Each of two views joins.
  auto step = reader.start([&] { std::ignore = changes.next(); });
  EXPECT_FALSE(step.done_within(1900ms));
  EXPECT_TRUE(step.done_within(200ms));
  reader.station.route.on_heard = nullptr;
  EXPECT_THROW(step.get(), Unavailable);
  EXPECT_THROW(std::ignore = get(view, p), Unavailable);
}

TEST_F(ReadingOn, AScanOfAFailedViewNeverEnds) {
  const FileId filled = fill(3, 5 * limits::mib);
  View view = b.db.begin_view();
  Scan<Entry> scan = view.scan(filled);
  ASSERT_NE(scan.next(), nullptr);
  restart_server(Crash::kill);
  for (int step = 0; step < 5; ++step) EXPECT_THROW(std::ignore = scan.next(), Unavailable);
}

TEST_F(ReadingOn, AScanStaysAtADamagedObjectUntilThatCanBeRead) {
  const FileId filled = fill(26, 300 * limits::kib);
  pass(1min);
  server.stop(Crash::kill);
  const auto images = [this]() -> auto& { return server.disk().contents("pages/images"); };
  const std::size_t place = text_of(images()).rfind(std::string(1000, 'e'));
  images().at(place) ^= std::byte{1};
  start_server();
  View view = b.db.begin_view();
  Scan<Entry> scan = view.scan(filled);
  std::map<ObjectId, std::string> scanned;
  const auto scan_on = [&] {
    for (const auto& [id, bytes] : scan) scanned.emplace(id, text_of(bytes));
  };
  EXPECT_THROW(scan_on(), Corrupt);
  EXPECT_THROW(scan_on(), Corrupt);
  images().at(place) ^= std::byte{1};
  pass(10s);
  scan_on();
  EXPECT_EQ(scanned.size(), made.size());
  EXPECT_TRUE(scanned == made);
}

}  // namespace
}  // namespace strake::sim
