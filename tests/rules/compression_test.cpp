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
  static constexpr std::size_t text_bytes = 1000;
  static constexpr Duration slow = 160ns;  // For each byte: 50 Mbit/s.

  Compression() {
    a.db.update([&](Transaction& txn) {
      for (const ObjectId id : ids) txn.write(id, bytes_of(text_for(id)));
    });
  }

  static std::string text_for(ObjectId id) {
    std::string text = std::to_string(static_cast<std::uint64_t>(id));
    text.resize(text_bytes, '.');
    return text;
  }

  Database connect(Duration round_trip, Duration each_byte) {
    Workstation& station = world.add_workstation("tool");
    station.route.least_delay = station.route.most_delay = round_trip / 2;
    station.route.each_byte = each_byte;
    return world.connect(station, {.cache_bytes = 2 * limits::mib, .timeout = 60s});
  }

  // These give the share of the objects' bytes that crossed the link.
  double scan(Database& db) const {
    const Cost cost = cost_of_view(db, [&](View& view) {
      std::size_t right = 0;
      for (const auto& [id, bytes] : view.scan(texts))
        right += text_of(bytes) == text_for(id) ? 1 : 0;
      EXPECT_EQ(right, ids.size());
    });
    return static_cast<double>(cost.bytes) / static_cast<double>(ids.size() * text_bytes);
  }
  double read_some(Database& db, bool in_an_update) const {
    constexpr std::size_t count = 400;
    const auto read = [&](View& view) {
      view.prefetch(std::span(ids).first(count));
      for (const ObjectId id : std::span(ids).first(count)) EXPECT_EQ(get(view, id), text_for(id));
    };
    const Cost cost = cost_of(db, [&] { in_an_update ? db.update(read) : db.view(read); });
    return static_cast<double>(cost.bytes) / (count * text_bytes);
  }

  const FileId texts = new_file();
  const std::vector<ObjectId> ids = fill(texts, 8000, text_bytes);
};

TEST_F(Compression, ServesARemoteToolFromItsFirstReply) {
  Database remote = connect(30ms, slow);
  EXPECT_LT(scan(remote), 0.05);
  leave_all_on_disk();
  Database later = connect(30ms, slow);
  EXPECT_LT(read_some(later, /*in_an_update=*/false), 0.05);
}

TEST_F(Compression, IsNeverUsedNearTheServer) {
  Database near = connect(1ms, slow);
  EXPECT_GT(scan(near), 1);
}

TEST_F(Compression, NeverProlongsALock) {
  Database remote = connect(30ms, slow);
  EXPECT_GT(read_some(remote, /*in_an_update=*/true), 1);
}

TEST_F(Compression, StopsOnALongLinkThatProvesFast) {
  // It shrinks by half, which leaves replies large enough to judge the link by.
  const FileId halves = new_file();
  a.db.update([&](Transaction& txn) {
    for (int i = 0; i < 8000; ++i) txn.create(halves, bytes_of(noise(500) + std::string(500, '.')));
  });
  const auto second_scan = [&](Database db) {
    const auto count = [&](View& view) {
      EXPECT_EQ(std::ranges::distance(view.scan(halves)), 8000);
    };
    db.view(count);
    return cost_of_view(db, count).bytes;
  };
  EXPECT_GT(second_scan(connect(30ms, 8ns)), 1.5 * second_scan(connect(30ms, slow)));
}

TEST_F(Compression, LeavesTheCacheHearingOfChanges) {
  Database remote = connect(30ms, slow);
  std::ignore = read_some(remote, /*in_an_update=*/false);
  a.db.update([&](Transaction& txn) { txn.write(ids[7], bytes_of("changed")); });
  const Cost cost = cost_of_view(remote, [&](View& view) {
    EXPECT_EQ(get(view, ids[7]), "changed");
    EXPECT_EQ(get(view, ids[300]), text_for(ids[300]));
  });
  EXPECT_LE(cost.round_trips, 2);
}

TEST(PackingBudget, IsUsedUpByWaitingAsByWorking) {
  serving::PackingBudget budget;
  const Time start(1h);
  ASSERT_TRUE(budget.begin(start));
  budget.end(start, start + 1s);
  EXPECT_FALSE(budget.begin(start + 1500ms));
  unsigned at_once = 0;
  while (at_once < 100 && budget.begin(start + 2s)) ++at_once;
  EXPECT_EQ(at_once, serving::PackingBudget::most_under_way);
}

TEST(PackingBackoff, TriesFewRepliesOfNoiseAndResumesAtOnce) {
  serving::PackingBackoff backoff;
  unsigned tries = 0;
  for (int reply = 0; reply < 1000; ++reply) {
    if (!backoff.take_turn()) continue;
    ++tries;
    backoff.note(8000, 7500);
  }
  EXPECT_THAT(tries, testing::AllOf(testing::Ge(15), testing::Le(25)));
  backoff.note(8000, 2000);
  EXPECT_TRUE(backoff.take_turn());
}

class Packing : public testing::Test {
 protected:
  static protocol::Pages pages_of(std::size_t bytes, std::size_t count) {
    const std::string text(bytes, 'x');
    const Object object{1, Kind::plain, bytes_of(text)};
    return {.pages = std::vector(count, protocol::PageReply{.content = Page::build({&object, 1})})};
  }

  static protocol::Pages packed(protocol::Pages pages) {
    pages.packed = protocol::compress(protocol::take_contents(pages));
    return pages;
  }

  static protocol::Pages unpacked(const protocol::Pages& pages, std::size_t answers = 1) {
    protocol::ServerFrame frame =
        protocol::ServerMessage{.answers = std::vector(answers, protocol::Answer{1, pages})};
    protocol::unpack(frame);
    return std::get<protocol::Pages>(std::get<protocol::ServerMessage>(frame).answers[0].reply);
  }
};

TEST_F(Packing, LeavesAloneWhatIsTooSmallTooLargeOrDamaged) {
  EXPECT_FALSE(protocol::is_worth_packing(pages_of(1000, 2)));
  EXPECT_FALSE(protocol::is_worth_packing(pages_of(limits::mib, 16)));
  protocol::Pages pages = pages_of(8000, 3);
  pages.pages[0].content = Remnant{pages.pages[0].content}.as_page();
  pages.pages[1].content = {};
  pages.followed = pages.pages;
  ASSERT_TRUE(protocol::is_worth_packing(pages));
  EXPECT_FALSE(packed(pages).pages[0].content.whole());
  EXPECT_TRUE(std::ranges::equal(encode(unpacked(packed(pages))).bytes(), encode(pages).bytes()));
}

TEST_F(Packing, ABadReplyIsRefused) {
  const protocol::Pages sound = packed(pages_of(8000, 2));
  EXPECT_THROW(unpacked(sound, 2), Malformed);
  for (const std::size_t count : {1, 3}) {
    protocol::Pages bad = sound;
    bad.pages.resize(count);
    EXPECT_THROW(unpacked(bad), Malformed);
  }
  protocol::Pages bad = sound;
  for (std::size_t size = 0; size < sound.packed.value().size(); ++size) {
    bad.packed = sound.packed.value().part(0, size);
    EXPECT_THROW(unpacked(bad), Malformed);
  }
  // A frame's header that promises a terabyte.
  bad.packed = Buffer::copy(bytes_of({"\x28\xb5\x2f\xfd\xe0\0\0\0\0\0\x01\0\0", 13}));
  EXPECT_THAT([&] { unpacked(bad); },
              testing::ThrowsMessage<Malformed>(testing::HasSubstr("too much")));
}

}  // namespace
}  // namespace strake::sim
