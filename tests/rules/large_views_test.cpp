// The replies of a view that reads much wait for the host's spare time. All else passes them.
#include <gmock/gmock.h>

#include "serving/service.hpp"
#include "store/store.hpp"
#include "support/sim_disk.hpp"

namespace strake::test {
namespace {

using protocol::Key;
using testing::ElementsAre;

// A host with one client, and no spare time but what a test gives it.
class LargeViews : public testing::Test, private serving::Host {
 protected:
  struct Socket final : serving::Transport {
    void send(const protocol::ServerFrame& frame) override {
      if (const auto* message = std::get_if<protocol::ServerMessage>(&frame)) {
        for (const protocol::Answer& answer : message->answers) answered.push_back(answer.request);
        held_back = message->held_back;
      }
    }
    bool congested(unsigned /*under_way*/) override { return is_full; }
    bool puts_off_large_reply() override { return !std::exchange(has_spare_time, false); }
    void wake() override {}
    void resume() override {}
    void close() override {}

    std::vector<protocol::MessageNumber> answered;
    protocol::MessageNumber held_back = 0;
    bool is_full = false;
    bool has_spare_time = false;
  };

  static protocol::Fetch fetch_of(Key key, PageId first, PageId count) {
    protocol::Fetch fetch{.key = key};
    for (PageId page = first; page < first + count; ++page) fetch.pages.push_back({page});
    return fetch;
  }
  void send(protocol::ClientMessage message) { service_.on_message(*session_, std::move(message)); }
  void begin_view(const protocol::Fetch& fetch) {
    send({.disclosure = {.anchored = {fetch.key}}, .request = fetch});
  }
  void give_spare_time() {
    socket->has_spare_time = true;
    service_.respond(*session_);
  }
  std::size_t waiting_bytes() { return service_.waiting_bytes(*session_); }

  const std::shared_ptr<Socket> socket = std::make_shared<Socket>();

 private:
  static Disk& with_database(Disk& disk) {
    Store::create(disk, 1, StoreOptions::tiny());
    return disk;
  }

  void flush() override {}
  void halt(const std::string& /*reason*/) override {}
  void set_timer(Time /*due*/) override {}
  void defer(serving::Job job) override { job.run(serving::Job::at_once); }
  Time now() override { return {}; }

  SimDisk disk_{1};
  Store store_{with_database(disk_), StoreOptions::tiny(), 1};
  serving::Service service_{{.signing_key = "unused"}, store_, *this, nullptr};
  const std::shared_ptr<serving::Session> session_ =
      service_.on_open(socket, {.role = Role::read_write}, {});
};

TEST_F(LargeViews, AreThoseThatHaveAskedForManyNewPagesHoweverFewAtATime) {
  begin_view(fetch_of(1, 100, 60));
  send({.request = fetch_of(1, 160, 4)});
  send({.request = fetch_of(1, 164, 1)});
  EXPECT_THAT(socket->answered, ElementsAre(1, 2));
  EXPECT_GT(waiting_bytes(), 0U);
  give_spare_time();
  EXPECT_THAT(socket->answered, ElementsAre(1, 2, 3));
}

TEST_F(LargeViews, DoNotIncludeOneThatOnlyHasItsCopiesConfirmed) {
  protocol::Fetch fetch = fetch_of(1, 100, 128);
  for (protocol::PageRequest& page : fetch.pages) page.base = {0, ObjectSet::all()};
  begin_view(fetch);
  EXPECT_THAT(socket->answered, ElementsAre(1));
}

TEST_F(LargeViews, ArePassedByTheirConnectionsOtherWork) {
  protocol::Fetch scan = fetch_of(1, 100, 1);
  scan.bulk = true;
  begin_view(scan);
  send({.request = scan});
  begin_view(fetch_of(2, 100, 10));
  send({.disclosure = {.begun = {{3}}}, .request = fetch_of(3, 100, 128)});
  send({.request = protocol::Ping{}});
  give_spare_time();
  EXPECT_THAT(socket->answered, ElementsAre(3, 4, 5, 1));
  give_spare_time();
  EXPECT_THAT(socket->answered, ElementsAre(3, 4, 5, 1, 2));
}

TEST_F(LargeViews, KeepTheirPlaceAmongTheirConnectionsOtherViews) {
  socket->is_full = true;
  begin_view(fetch_of(1, 100, 128));
  for (Key key = 2; key <= 4; ++key) begin_view(fetch_of(key, 100, 1));
  socket->is_full = false;
  give_spare_time();
  EXPECT_THAT(socket->answered, ElementsAre(1, 2, 3, 4));
}

TEST_F(LargeViews, WaitForRoomOnTheLinkAndSaySo) {
  socket->is_full = true;
  begin_view(fetch_of(1, 100, 128));
  begin_view(fetch_of(2, 100, 1));
  give_spare_time();
  send({.request = protocol::Ping{}});
  EXPECT_THAT(socket->answered, ElementsAre(3));
  EXPECT_EQ(socket->held_back, 1U);
}

}  // namespace
}  // namespace strake::test
