// When replies are compressed, and what a client makes of a bad one.
#include "base/codec.hpp"
#include "model/remnant.hpp"
#include "protocol/packing.hpp"
#include "rules/traffic_stage.hpp"
#include "serving/packing_limits.hpp"

namespace strake::sim {
namespace {

class Compression : public TrafficStage {
 protected:
  Compression() {
    a.db.update([&](Transaction& txn) {
      for (const ObjectId id : ids) txn.write(id, bytes_of(text_for(id)));
    });
  }

  static std::string text_for(ObjectId id) {
    return std::to_string(static_cast<std::uint64_t>(id)) + std::string(980, '.');
  }

  // To 50 Mbit/s.
  static void slow_down(Workstation& station) { station.route.each_byte = 160ns; }

  // Says what share of its bytes did not cross the link.
  double scan(Database& db) const {
    const Counters before = db.counters();
    db.view([&](View& view) {
      std::size_t right = 0;
      for (const auto& [id, bytes] : view.scan(texts))
        right += text_of(bytes) == text_for(id) ? 1 : 0;
      EXPECT_EQ(right, ids.size());
    });
    const Counters after = db.counters();
    return static_cast<double>(after.bytes_saved - before.bytes_saved) /
           static_cast<double>(after.bytes_received - before.bytes_received);
  }

  const FileId texts = new_file();
  const std::vector<ObjectId> ids = fill(texts, 4000, 1000);
};

TEST_F(Compression, BeginsByItselfOnASlowLink) {
  slow_down(b.station);
  EXPECT_GT(scan(b.db), 0.5);
}

TEST_F(Compression, IsNotUsedOnAFastLinkHoweverLong) {
  EXPECT_EQ(scan(b.db), 0);
  Workstation& station = world.add_workstation("distant");
  station.route.least_delay = station.route.most_delay = 20ms;
  station.route.each_byte = 8ns;
  Database distant = world.connect(station, {.cache_bytes = limits::mib, .timeout = 60s});
  EXPECT_EQ(scan(distant), 0);
}

TEST_F(Compression, CanBeTurnedOff) {
  Workstation& station = world.add_workstation("wary");
  Database wary = world.connect(station, {.timeout = 60s, .compression = false});
  slow_down(station);
  EXPECT_EQ(scan(wary), 0);
}

TEST_F(Compression, ServesAViewsPrefetchButNeverProlongsALock) {
  Workstation& station = world.add_workstation("forgetful");
  Database db = world.connect(station, {.timeout = 60s});
  slow_down(station);
  scan(db);
  const auto prefetch = [&](View& view) {
    const std::uint64_t before = db.counters().bytes_saved;
    view.prefetch(std::span(ids).first(400));
    EXPECT_EQ(get(view, ids[399]), text_for(ids[399]));
    return db.counters().bytes_saved - before;
  };
  EXPECT_GT(db.view(prefetch), 300'000);
  EXPECT_EQ(db.update(prefetch), 0);
}

TEST(PackingBudget, IsUsedUpByWaitingAsByWorking) {
  serving::PackingBudget budget;
  const Time start(1h);
  ASSERT_TRUE(budget.begin(start));
  budget.end(start, start + 600ms);
  EXPECT_FALSE(budget.begin(start + 1s));
  unsigned at_once = 0;
  while (at_once < 100 && budget.begin(start + 1200ms)) ++at_once;
  EXPECT_EQ(at_once, 8);
}

TEST(PackingBackoff, TriesFewRepliesOfNoiseAndResumesAtOnce) {
  serving::PackingBackoff backoff;
  unsigned tries = 0;
  for (int reply = 0; reply < 1000; ++reply) {
    if (!backoff.take_turn()) continue;
    ++tries;
    backoff.note(false);
  }
  EXPECT_LE(tries, 25);
  EXPECT_GE(tries, 15);
  backoff.note(true);
  EXPECT_TRUE(backoff.take_turn());
}

class Packing : public testing::Test {
 protected:
  static protocol::Pages pages_of(const std::string& bytes, std::size_t count = 1) {
    const Object object{1, Kind::plain, bytes_of(bytes)};
    return {.pages = std::vector(count, protocol::PageReply{.content = Page::build({&object, 1})})};
  }

  static protocol::Pages unpacked(const protocol::Pages& pages, std::size_t answers = 1) {
    protocol::ServerFrame frame =
        protocol::ServerMessage{.answers = std::vector(answers, protocol::Answer{1, pages})};
    protocol::unpack(frame);
    return std::get<protocol::Pages>(std::get<protocol::ServerMessage>(frame).answers[0].reply);
  }
};

TEST_F(Packing, LeavesAloneWhatIsNoiseTooLargeOrDamaged) {
  Dice dice(1);
  std::string noise(8000, '\0');
  for (char& byte : noise) byte = static_cast<char>(dice.next());
  for (protocol::Pages pages : {pages_of(noise), pages_of(std::string(limits::mib, 'x'), 16)}) {
    EXPECT_FALSE(protocol::pack(pages));
    EXPECT_GT(pages.pages[0].content.size(), 0);
  }
  protocol::Pages pages = pages_of(std::string(8000, 'x'), 2);
  pages.pages[0].content = Remnant{pages.pages[0].content}.as_page();
  const Buffer plain = encode(pages);
  ASSERT_TRUE(protocol::pack(pages));
  EXPECT_FALSE(pages.pages[0].content.whole());
  EXPECT_TRUE(std::ranges::equal(encode(unpacked(pages)).bytes(), plain.bytes()));
}

TEST_F(Packing, ABadReplyIsRefused) {
  protocol::Pages sound = pages_of(std::string(8000, 'x'), 2);
  ASSERT_TRUE(protocol::pack(sound));
  EXPECT_THROW(unpacked(sound, 2), Malformed);
  for (const std::size_t count : {1, 3}) {
    protocol::Pages bad = sound;
    bad.pages.resize(count);
    EXPECT_THROW(unpacked(bad), Malformed);
  }
  protocol::Pages bad = sound;
  for (std::size_t size = 0; size < sound.packed->size(); ++size) {
    bad.packed = sound.packed->part(0, size);
    EXPECT_THROW(unpacked(bad), Malformed);
  }
  // A frame's header that promises a terabyte.
  bad.packed = Buffer::copy(bytes_of({"\x28\xb5\x2f\xfd\xe0\0\0\0\0\0\x01\0\0", 13}));
  EXPECT_THAT([&] { unpacked(bad); },
              testing::ThrowsMessage<Malformed>(testing::HasSubstr("too much")));
}

}  // namespace
}  // namespace strake::sim
