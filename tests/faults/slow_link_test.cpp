#include <gmock/gmock.h>

#include <future>

#include "base/codec.hpp"
#include "faults/site.hpp"
#include "link/dial.hpp"
#include "protocol/handshake.hpp"
#include "support/dice.hpp"
#include "support/patiently.hpp"
#include "support/under_way.hpp"

namespace strake::faults {
namespace {

constexpr std::size_t link_bytes_per_second = 250'000;
// More than the link carries within a session's lease. Bulk is random in all these tests, since
// replies that compress would leave the link idle.
constexpr std::size_t bulk = 12 * link_bytes_per_second;
constexpr std::size_t part_bytes = 1000;

// H5. A client moves bulk over a slow link while another rewrites an object that it caches.
class OnASlowLink : public testing::Test {
 protected:
  void SetUp() override {
    claim = distant.claim(claimed);
    EXPECT_EQ(distant_count(), 0);
    writer = std::jthread([this](const std::stop_token& stop) {
      for (; !stop.stop_requested(); std::this_thread::sleep_for(20ms)) {
        near.update(
            [&](Transaction& tx) { tx.write(counter, bytes_of(std::to_string(count + 1))); });
        ++count;
      }
    });
  }

  void TearDown() override {
    writer = {};
    EXPECT_EQ(distant_count(), count);
    EXPECT_EQ(distant.counters().sessions, 1);
    EXPECT_TRUE(claim->held());
  }

  ObjectId create(const std::string& file_name, std::string_view text) {
    return near.update(
        [&](Transaction& tx) { return tx.create(tx.create_file(file_name), bytes_of(text)); });
  }

  static std::vector<ObjectId> create_parts(Transaction& tx) {
    const FileId file = tx.create_file("parts");
    test::Dice dice(1);
    std::vector<ObjectId> ids(bulk / part_bytes);
    for (ObjectId& id : ids) id = tx.create(file, bytes_of(dice.text(part_bytes)));
    return ids;
  }

  int distant_count() {
    return distant.view(
        [&](View& view) { return std::stoi(std::string(text_of(view.read(counter)))); });
  }

  test::ServerProcess server;
  Relay relay{server.port().number(), link_bytes_per_second};
  Database near = Database::connect(server.url());
  Database distant = Database::connect(relay.divert(server.url()));
  ObjectId claimed = create("claimed", "");
  ObjectId counter = create("counter", "0");
  std::optional<Claim> claim;
  int count = 0;
  std::jthread writer;
};

TEST_F(OnASlowLink, AScanKeepsItsSession) {
  near.update(create_parts);
  View view = distant.begin_view();
  std::size_t bytes = 0;
  for (const Entry& entry : view.scan(view.file("parts").value())) bytes += entry.bytes.size();
  EXPECT_EQ(bytes, bulk);
}

TEST_F(OnASlowLink, APrefetchKeepsItsSession) {
  const std::vector<ObjectId> ids = near.update(create_parts);
  View view = distant.begin_view();
  view.prefetch(ids);
  EXPECT_EQ(view.read(ids.back()).size(), part_bytes);
}

TEST_F(OnASlowLink, AReadOfALargeObjectKeepsItsSession) {
  const ObjectId mesh = create("mesh", test::Dice(1).text(bulk));
  View view = distant.begin_view();
  EXPECT_EQ(view.read(mesh).size(), bulk);
}

TEST_F(OnASlowLink, ALargeCommitKeepsItsSession) {
  Transaction transaction = distant.begin();
  const std::vector<ObjectId> ids = create_parts(transaction);
  transaction.commit();
  EXPECT_EQ(near.view([&](View& view) { return view.read(ids.back()).size(); }), part_bytes);
}

TEST(OnAVerySlowLink, R5AMessageThatOutlastsTheTimeoutIsSavedAndCostsNoClaim) {
  test::ServerProcess server;
  const Relay relay(server.port().number(), 25'000);
  Database distant = test::patiently(
      [&] { return Database::connect(relay.divert(server.url()), {.timeout = 5s}); });
  const ObjectId id = Database::connect(server.url()).update([](Transaction& tx) {
    return tx.create(tx.create_file("parts"), {});
  });
  const Claim claim = test::patiently([&] { return distant.claim(id); });
  auto save = std::async(std::launch::async, [&] {
    distant.update([&](Transaction& tx) { tx.write(id, bytes_of(test::Dice(1).text(500'000))); });
  });
  while (save.wait_for(20ms) != std::future_status::ready) ASSERT_TRUE(claim.held());
  EXPECT_NO_THROW(save.get());
}

// Pages are built only once the link has room, so the answers to pings pass them.
TEST(OnAVerySlowLink, AReadBehindOtherThreadsRepliesDoesNotTimeOut) {
  test::ServerProcess server;
  const Relay relay(server.port().number(), 100'000);
  Database distant = test::patiently([&] {
    return Database::connect(relay.divert(server.url()), {.cache_bytes = 0, .timeout = 3s});
  });
  const auto ids = Database::connect(server.url()).update([](Transaction& tx) {
    const FileId file = tx.create_file("parts");
    std::vector<ObjectId> made(128);
    test::Dice dice(1);
    for (ObjectId& id : made) id = tx.create(file, bytes_of(dice.text(1790)));
    return made;
  });
  std::array<std::future<void>, 8> others;
  for (auto& other : others) {
    other = std::async(std::launch::async, [&] { distant.begin_view().prefetch(ids); });
  }
  const auto link_is_full = [&] { return distant.counters().bytes_received >= 100'000; };
  EXPECT_TRUE(test::under_way(others.back(), link_is_full, 1ms));
  EXPECT_NO_THROW(distant.begin_view().prefetch(std::span(ids).first(20)));
  for (auto& other : others) EXPECT_NO_THROW(other.get());
}

// What the link tells a client, whose use of it is tested with simulated time.
class HeadwayOfALink : public testing::Test, private client::Link::Listener {
 protected:
  void SetUp() override {
    dialed.link->start(*this);
    dialed.link->connect(++attempt_, {});
  }
  void TearDown() override { dialed.link->stop(); }

  test::ServerProcess server;
  Relay relay{server.port().number(), 4000, 500};
  net::Dialed dialed = net::dial(relay.divert(server.url()));
  std::atomic<bool> sending = false;

 private:
  void on_connected(client::Link::Attempt /*attempt*/) override {
    dialed.link->send(attempt_,
                      encode(protocol::Hello{protocol::version, dialed.account, dialed.secret}));
  }
  // This fits in the first window, and in one record of TLS. The server hangs up once it is whole.
  void on_frame(client::Link::Attempt /*attempt*/, Bytes /*frame*/) override {
    dialed.link->send(attempt_, Buffer::copy(bytes_of(std::string(12'000, '\xff'))));
  }
  void on_closed(client::Link::Attempt /*attempt*/, const protocol::Failure& /*why*/) override {
    dialed.link->connect(++attempt_, {});
  }
  void on_sending(client::Link::Attempt /*attempt*/, std::uint64_t message,
                  Time /*when*/) override {
    if (message == 1) sending = true;
  }
  void on_tick() override {}

  std::atomic<client::Link::Attempt> attempt_ = 0;
};

TEST_F(HeadwayOfALink, T2IsReportedForAMessageThatLeftWhole) {
  EXPECT_TRUE(test::eventually([&] { return sending.load(); }));
}

TEST(OnAVerySlowLink, T1AReplyThatOutlastsTheTimeoutIsRead) {
  test::ServerProcess server;
  const Relay relay(server.port().number(), 20'000, 1000);
  Database distant = test::patiently(
      [&] { return Database::connect(relay.divert(server.url()), {.timeout = 10s}); });
  const std::string mesh = test::Dice(1).text(260'000);
  const ObjectId id = Database::connect(server.url()).update([&](Transaction& tx) {
    return tx.create(tx.create_file("parts"), bytes_of(mesh));
  });
  EXPECT_EQ(distant.view([&](View& view) { return view.read(id).size(); }), mesh.size());
}

}  // namespace
}  // namespace strake::faults
