#include <gmock/gmock.h>

#include "serving/service.hpp"
#include "store/store.hpp"
#include "support/sim_disk.hpp"

namespace strake::test {
namespace {

// The core asks it for the time, so it can fail a thread that is inside.
struct FailingHost final : serving::Host {
  void flush() override {}
  void halt(const std::string& /*reason*/) override {}
  void set_timer(Time /*due*/) override {}
  void defer(serving::Job /*job*/) override {}
  Time now() override {
    if (std::exchange(fails, false)) throw std::bad_alloc();
    return {};
  }

  bool fails = false;
};

// The failure stops the server, which waits for the threads that were on their way into the core.
TEST(CoreGate, AFailureInsideKeepsNobodyOut) {
  SimDisk disk(1);
  Store::create(disk, 1, StoreOptions::tiny());
  Store store(disk, StoreOptions::tiny(), 1);
  FailingHost host;
  serving::Service service({.signing_key = "unused"}, store, host, nullptr);

  host.fails = true;
  EXPECT_THROW(std::ignore = service.on_timer(), std::bad_alloc);
  EXPECT_NE(service.report(), nullptr);
}

// While it says that the core is busy, messages are parked until a test rings the timer.
struct BusyHost final : serving::Host {
  void flush() override {}
  void halt(const std::string& /*reason*/) override {}
  void set_timer(Time /*due*/) override {}
  void defer(serving::Job job) override { job.run(serving::Job::at_once); }
  Time now() override { return {}; }
  bool keeps_core_busy() override { return busy; }

  bool busy = false;
};

struct Replies final : serving::Transport {
  void send(const protocol::ServerFrame& frame) override {
    if (const auto* message = std::get_if<protocol::ServerMessage>(&frame)) {
      for (const protocol::Answer& answer : message->answers) all.push_back(answer.reply);
      seen = message->seen;
    }
  }
  bool congested(unsigned /*under_way*/) override { return false; }
  void wake() override {}
  void resume() override {}
  void close() override {}

  std::vector<protocol::Reply> all;
  protocol::MessageNumber seen = 0;
};

class CrowdedGate : public testing::Test {
 protected:
  using Session = std::shared_ptr<serving::Session>;

  static Disk& with_database(Disk& disk) {
    Store::create(disk, 1, StoreOptions::tiny());
    return disk;
  }
  Session connect() { return service.on_open(replies, {.role = Role::read_write}, {}); }
  void open_update(const Session& session) {
    service.on_message(*session, {.disclosure = {.begun = {{7}}}, .request = protocol::Fetch{7}});
  }
  void park_a_crowd() {
    host.busy = true;
    while (crowd.size() < 100) crowd.push_back(connect());
    for (const Session& session : crowd) open_update(session);
  }
  std::ptrdiff_t parked() {
    return std::ranges::count_if(crowd,
                                 [&](const Session& one) { return !service.is_ready_for(*one); });
  }

  SimDisk disk{1};
  Store store{with_database(disk), StoreOptions::tiny(), 1};
  BusyHost host;
  serving::Service service{{.signing_key = "unused"}, store, host, nullptr};
  const std::shared_ptr<Replies> replies = std::make_shared<Replies>();
  std::vector<Session> crowd;
};

TEST_F(CrowdedGate, WhatAVisitorLeavesIsRunByThreadsThatPassWithNoTimer) {
  const Session passer = connect();
  park_a_crowd();
  std::ignore = service.on_timer();
  ASSERT_GT(parked(), 0);
  for (std::size_t i = 0; i < crowd.size(); ++i) service.on_message(*passer, {});
  EXPECT_EQ(parked(), 0);
}

TEST_F(CrowdedGate, ADurableStateThatIsParkedGoesBeforeAClose) {
  const Session writer = connect();
  service.on_message(*writer, {.request = protocol::TakePages{.count = 1}});
  host.busy = true;
  service.on_forced(store.flush().value());
  service.respond(*writer);
  ASSERT_TRUE(replies->all.empty());
  service.on_close(*writer);
  EXPECT_EQ(replies->all.size(), 1U);
}

// A client takes it that its watches have had all news up to a message that has been seen.
TEST_F(CrowdedGate, NB2AMessageThatItsSessionsEndOvertakesIsNotSeen) {
  const Session watcher = connect();
  const Session administrator =
      service.on_open(std::make_shared<Replies>(), {.role = Role::administrator}, {});
  service.on_message(*watcher, {.request = protocol::TakePages{.count = 1}});
  host.busy = true;
  service.on_forced(store.flush().value());
  service.on_message(*administrator, {.request = protocol::End{.session = 1}});
  service.on_message(*watcher, {.request = protocol::TakeWatch{.key = 1, .since = 0}});
  while (!service.is_ready_for(*watcher)) std::ignore = service.on_timer();
  service.respond(*watcher);
  ASSERT_EQ(replies->all.size(), 1U);
  EXPECT_LT(replies->seen, 2U);
}

// The host's clock stands still, so the window keeps its least size.
class FullWindow : public CrowdedGate {
 protected:
  struct Client {
    std::shared_ptr<Replies> replies = std::make_shared<Replies>();
    Session session;
  };

  FullWindow() {
    send(writer, {.request = protocol::TakePages{.count = 1}});
    service.on_forced(store.flush().value());
    std::ignore = answers(writer);
    const auto fresh = std::get<protocol::FreshPages>(writer.replies->all.at(0));
    object = object_id(fresh.run.first, fresh.first_serial);
    while (seated.size() < core::Settings().least_window) seated.push_back(opener());
  }

  Client client() {
    Client made;
    made.session = service.on_open(made.replies, {.role = Role::read_write}, {});
    return made;
  }
  Client opener(protocol::Begin begin = {}, std::vector<protocol::Progress> progress = {}) {
    const Client made = client();
    begin.key = 7;
    send(made, {.disclosure = {.begun = {begin}, .progress = std::move(progress)},
                .request = protocol::Fetch{7}});
    return made;
  }
  void send(const Client& from, protocol::ClientMessage message) {
    service.on_message(*from.session, std::move(message));
  }
  std::size_t answers(const Client& one) {
    service.respond(*one.session);
    return one.replies->all.size();
  }
  void write_object() {
    RedoBuilder redo;
    redo.put(object, Kind::plain, {});
    send(writer,
         {.disclosure = {.begun = {{1}}}, .request = protocol::Commit{1, 1, redo.finish()}});
  }
  bool has_written() {
    if (auto forced = store.flush()) service.on_forced(std::move(*forced));
    return answers(writer) == 2 &&
           std::holds_alternative<protocol::Committed>(writer.replies->all.back());
  }

  const Client writer = client();
  ObjectId object{};
  std::vector<Client> seated;
};

TEST_F(FullWindow, SeatsNewUpdatesInOrderAsOthersEnd) {
  for (const Client& one : seated) EXPECT_EQ(answers(one), 1U);
  const Client first = opener();
  const Client second = opener();
  EXPECT_EQ(answers(first), 0U);
  send(seated.front(), {.disclosure = {.ended = {7}}});
  EXPECT_EQ(answers(first), 1U);
  EXPECT_EQ(answers(second), 0U);
}

TEST_F(FullWindow, GivesNoSeatToAnUpdateThatHasLeftTheLine) {
  const Client first = opener();
  const Client second = opener();
  service.on_close(*first.session);
  EXPECT_EQ(answers(second), 0U);
  send(seated.front(), {.disclosure = {.ended = {7}}});
  EXPECT_EQ(answers(second), 1U);
}

TEST_F(FullWindow, HoldsBackNoUpdateThatHasBegunAndNoRerunUpkeepOrCommit) {
  const Client waiting = opener();
  send(seated.front(), {.request = protocol::Fetch{7}});
  EXPECT_EQ(answers(seated.front()), 2U);
  EXPECT_EQ(answers(opener({.retries = 1})), 1U);
  EXPECT_EQ(answers(opener({.yields = true})), 1U);
  write_object();
  EXPECT_TRUE(has_written());
  EXPECT_EQ(answers(waiting), 0U);
}

TEST_F(FullWindow, KeepsNoSeatForACommitInTheLog) {
  const Client waiting = opener();
  write_object();
  send(seated.front(), {.request = protocol::Commit{7, 1, {}}});
  EXPECT_EQ(answers(waiting), 1U);
}

TEST_F(FullWindow, HoldsBackNoAnswerToACallback) {
  const Client holder = client();
  send(holder, {.renew = Time(),
                .disclosure = {.anchored = {1}},
                .request = protocol::Fetch{.key = 1, .pages = {{.page = page_of(object)}}}});
  ASSERT_EQ(std::get<protocol::Pages>(holder.replies->all.at(0)).pages.at(0).standing,
            protocol::Standing::retained);
  send(holder, {.disclosure = {.begun = {{7}}}, .request = protocol::Fetch{7}});
  write_object();
  ASSERT_FALSE(has_written());
  ASSERT_EQ(answers(holder), 1U);
  send(holder, {.seen = 2});
  EXPECT_TRUE(has_written());
  EXPECT_EQ(answers(holder), 1U);
}

TEST_F(FullWindow, StartsAnUpdateOnceAWriterAwaitsWhatItHasRead) {
  const Client reader =
      opener({}, {{.key = 7, .read = {{page_of(object), ObjectSet(serial_of(object))}}}});
  EXPECT_EQ(answers(reader), 0U);
  write_object();
  EXPECT_EQ(answers(reader), 1U);
}

}  // namespace
}  // namespace strake::test
