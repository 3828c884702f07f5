// In a crowd, a connection's new transactions wait. Its other work and its signs of life do not.
#include <deque>

#include <gtest/gtest.h>
#include <strake/strake.hpp>

#include "server/raw_client.hpp"
#include "support/server_process.hpp"

namespace strake::test {
namespace {

class Crowd : public testing::Test {
 protected:
  static constexpr protocol::Key fresh = 24;  // Transactions that each connection begins at once.

  // What one of the crowd is sent until all its requests are answered.
  struct Heard {
    std::vector<protocol::MessageNumber> answers;
    bool ack_came_first = false;
    bool told_of_crowd_first = false;
  };

  [[nodiscard]] protocol::ClientMessage new_view(protocol::Key key) const {
    return {.disclosure = {.anchored = {key}}, .request = fetch(key)};
  }
  [[nodiscard]] protocol::ClientMessage new_update(protocol::Key key) const {
    return {.disclosure = {.begun = {{.key = key}}}, .request = fetch(key)};
  }
  [[nodiscard]] protocol::ClientMessage save(protocol::Key key) const {
    RedoBuilder redo;
    redo.put(written_, Kind::plain, bytes_of("saved"));
    return {.disclosure = {.begun = {{.key = key}}},
            .request = protocol::Commit{.key = key, .sequence = 1, .last_part = redo.finish()}};
  }

  // Many connections begin views at one instant, and one more says what `speak` has it say. The
  // workers do not always find that a crowd, so a test waits for a time when they do.
  Heard in_a_crowd(std::size_t requests, const std::function<void(RawClient&)>& speak) {
    std::deque<RawClient> others;
    while (others.size() < 100) others.emplace_back(server_.url());
    RawClient client(server_.url());
    client.send_frame(heartbeat(/*answer=*/false));
    server_.freeze();
    for (RawClient& other : others) {
      for (protocol::Key key = 1; key <= fresh; ++key) other.send(new_view(key));
    }
    speak(client);
    server_.thaw();
    Heard heard;
    while (heard.answers.size() < requests) hear(client.receive_frame().value(), heard);
    return heard;
  }

  static protocol::Frame heartbeat(bool answer) {
    return {encode(protocol::Heartbeat{.heard = never, .answer = answer}),
            protocol::Frame::Kind::heartbeat};
  }

 private:
  [[nodiscard]] protocol::Fetch fetch(protocol::Key key) const {
    return {.key = key, .pages = {{page_of(read_), ObjectSet(serial_of(read_))}}};
  }
  ObjectId create(const std::string& file) {
    return database_.update(
        [&](Transaction& txn) { return txn.create(txn.create_file(file), bytes_of("0")); });
  }

  static void hear(const protocol::Frame& frame, Heard& heard) {
    if (frame.kind == protocol::Frame::Kind::heartbeat) {
      heard.ack_came_first |= heard.answers.empty();
      return;
    }
    const auto message =
        std::get<protocol::ServerMessage>(decode<protocol::ServerFrame>(frame.bytes.bytes()));
    for (const protocol::Answer& answer : message.answers) {
      EXPECT_FALSE(std::holds_alternative<protocol::Failure>(answer.reply));
      heard.answers.push_back(answer.request);
    }
    heard.told_of_crowd_first |= heard.answers.empty() && message.crowded.value.has_value();
  }

  // With one CPU it has the fewest workers.
  ServerProcess server_{{.wrapper = {"taskset", "-c", std::to_string(sched_getcpu())}}};
  Database database_ = Database::connect(server_.url());
  const ObjectId read_ = create("read");
  const ObjectId written_ = create("written");
};

TEST_F(Crowd, ASaveAndAPingPassTheirConnectionsNewViews) {
  EXPECT_TRUE(eventually([&] {
    const Heard heard = in_a_crowd(fresh + 2, [&](RawClient& client) {
      for (protocol::Key key = 1; key <= fresh; ++key) client.send(new_view(key));
      client.send(save(fresh + 1));
      client.send({.request = protocol::Ping{}});
    });
    // The save may be answered later, since it awaits the disk. It went before the Ping.
    return std::ranges::find(heard.answers, fresh + 2) < std::ranges::find(heard.answers, fresh);
  }));
}

TEST_F(Crowd, HeartbeatsAreAnsweredAndPingsGetASignOfLifeWhileNewUpdatesWait) {
  EXPECT_TRUE(eventually([&] {
    const Heard heard = in_a_crowd(fresh + 1, [&](RawClient& client) {
      for (protocol::Key key = 1; key <= fresh; ++key) client.send(new_update(key));
      client.send({.request = protocol::Ping{}});
      client.send_frame(heartbeat(/*answer=*/true));
    });
    return heard.ack_came_first && heard.told_of_crowd_first;
  }));
}

}  // namespace
}  // namespace strake::test
