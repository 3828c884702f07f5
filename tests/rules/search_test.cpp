// How a client finds the primary. One server plays each member of a cluster in turn.
#include "base/codec.hpp"
#include "rules/stage.hpp"

namespace strake::sim {
namespace {

using protocol::Cause;
using protocol::Failure;
using testing::AllOf;
using testing::HasSubstr;
using testing::ThrowsMessage;

// What a client meets at one address.
class Doorway {
 public:
  Doorway(World& world, Workstation& station, const std::string& address)
      : route(world.scheduler(), station.machine, world.server().machine(),
              [this](Connection& connection, const Packet& packet) { take(connection, packet); }),
        server_(world.server()) {
    station.routes[address] = &route;
  }

  void serve() {
    serving_ = true;
    for (const auto& [connection, hello] : std::exchange(held_, {})) {
      // The client has been told already that the connection is open.
      auto& client = connection->receivers[to_client];
      client = [told = client](Connection& over, const Packet& packet) {
        if (packet.kind != Packet::Kind::open) told(over, packet);
      };
      server_.accept(*connection, {Packet::Kind::open});
      const Connection::Receiver served = connection->receivers[to_server];
      served(*connection, hello);
    }
  }
  void refuse(Failure why) { refusal_ = std::move(why); }
  void name_primary(std::string address) { refuse({Cause::not_primary, "a standby", {}, address}); }
  void hold_hellos() { refusal_.reset(); }
  void fall_silent() {
    route.hold(to_server);
    route.hold(to_client);
  }

  Route route;
  unsigned handshakes = 0;

 private:
  void take(Connection& connection, const Packet& packet) {
    if (packet.kind == Packet::Kind::open) {
      ++handshakes;
      return serving_ ? server_.accept(connection, packet) : connection.send(to_client, packet);
    }
    std::erase_if(held_, [&](const auto& held) { return held.first == &connection; });
    if (packet.kind == Packet::Kind::close) return;
    if (!refusal_) return void(held_.emplace_back(&connection, packet));
    connection.send(to_client, {Packet::Kind::frame, encode(protocol::ServerFrame(*refusal_))});
    connection.send(to_client, {Packet::Kind::close});
  }

  Server& server_;
  bool serving_ = false;
  std::optional<Failure> refusal_;
  std::vector<std::pair<Connection*, Packet>> held_;
};

// They outlive the world, whose events lead to them.
struct Doorways {
  std::deque<Doorway> doorways;
};

class FindingThePrimary : Doorways, public PatientStage {
 protected:
  FindingThePrimary() { station.addresses = {"one", "two", "three"}; }

  Database connect() { return world.connect(station, {.cache_bytes = limits::mib, .timeout = 9s}); }
  Database connect_to_one() {
    one.serve();
    two.name_primary("one");
    three.name_primary("one");
    return connect();
  }
  static std::string read(Database& db, ObjectId id) {
    return db.view([&](View& view) { return get(view, id); });
  }
  void increment(Database& db) {
    db.update([&](Transaction& txn) { set(txn, p, std::to_string(std::stoi(get(txn, p)) + 1)); });
  }
  // The first member loses power, and the third serves a second later.
  void fail_over() {
    const Duration began = now();
    one.fall_silent();
    two.hold_hellos();
    three.hold_hellos();
    restart_server();
    pass(began + 1s - now());
    three.serve();
  }

  Workstation& station = world.add_workstation("client");
  Doorway& one = doorways.emplace_back(world, station, "one");
  Doorway& two = doorways.emplace_back(world, station, "two");
  Doorway& three = doorways.emplace_back(world, station, "three");
};

TEST_F(FindingThePrimary, TheOthersAreLeftAloneIfTheFirstServes) {
  Database db = connect_to_one();
  for (int i = 0; i < 10; ++i) {
    increment(db);
    pass(3s);
  }
  EXPECT_EQ(one.handshakes, 1);
  EXPECT_EQ(two.handshakes + three.handshakes, 0);
}

TEST_F(FindingThePrimary, AStandbyNamesIt) {
  one.name_primary("three");
  three.serve();
  EXPECT_LT(timed([&] { std::ignore = connect(); }), moment);
  EXPECT_EQ(two.handshakes, 0);
}

TEST_F(FindingThePrimary, ItNeedNotBeInTheUrl) {
  station.addresses = {"one"};
  one.name_primary("three");
  three.serve();
  EXPECT_LT(timed([&] { std::ignore = connect(); }), moment);
}

TEST_F(FindingThePrimary, DeadMembersDoNotHideIt) {
  one.fall_silent();
  two.fall_silent();
  three.serve();
  EXPECT_LT(timed([&] { std::ignore = connect(); }), 200ms);
}

TEST_F(FindingThePrimary, OneMembersDenialIsNotTheLastWord) {
  one.refuse({Cause::denied, "no such account"});
  three.serve();
  EXPECT_NO_THROW(std::ignore = connect());
}

TEST_F(FindingThePrimary, ThePrimarysDenialIs) {
  one.name_primary("three");
  two.name_primary("three");
  three.refuse({Cause::denied, "no such account"});
  EXPECT_LT(timed([&] { EXPECT_THROW(std::ignore = connect(), Denied); }), 200ms);
}

TEST_F(FindingThePrimary, MembersThatNameEachOtherAreNotFlooded) {
  one.name_primary("two");
  two.name_primary("one");
  three.fall_silent();
  EXPECT_THAT([&] { std::ignore = connect(); },
              ThrowsMessage<Unavailable>(AllOf(HasSubstr("one: a standby"), HasSubstr("three: "))));
  EXPECT_LT(one.handshakes + two.handshakes, 60);
}

TEST_F(FindingThePrimary, ASilentFailoverIsOnlyAPause) {
  Database db = connect_to_one();
  const Claim claim = db.claim(r);
  for (const ObjectId id : objects.many) read(db, id);
  const auto received = db.counters().bytes_received;

  auto failover = a.start([&] { fail_over(); });
  EXPECT_LT(timed([&] { increment(db); }), 1s + 2 * moment);
  EXPECT_EQ(three.handshakes, 1);
  EXPECT_EQ(truth(p), "1");
  EXPECT_THROW(b.write({r}, "b's"), Claimed);
  for (const ObjectId id : objects.many) read(db, id);
  EXPECT_LT(db.counters().bytes_received - received, received / 10);
}

TEST_F(FindingThePrimary, AnIdleClientMovesUnasked) {
  Database db = connect_to_one();
  fail_over();
  pass(700ms);
  EXPECT_EQ(db.counters().sessions, 2);
}

TEST_F(FindingThePrimary, ACommitInDoubtIsSettledByTheSuccessor) {
  Database db = connect_to_one();
  int runs = 0;
  auto update = a.start([&] {
    db.update([&](Transaction& txn) {
      set(txn, p, std::to_string(++runs));
      one.route.hold(to_client);
    });
  });
  ASSERT_EQ(truth(p), "1");
  fail_over();
  EXPECT_TRUE(update.done_within(moment));
  update.get();
  EXPECT_EQ(runs, 1);
}

TEST_F(FindingThePrimary, ASlowServerKeepsItsSession) {
  Database db = connect_to_one();
  one.route.hold(to_client);
  auto update = a.start([&] { increment(db); });
  pass(5s);
  one.route.release(to_client);
  update.get();
  EXPECT_EQ(db.counters().sessions, 1);
  EXPECT_THAT(two.handshakes, AllOf(testing::Gt(0), testing::Lt(12)));
}

TEST_F(FindingThePrimary, SoDoesOneThatHasTwoAddresses) {
  Database db = connect_to_one();
  two.serve();
  one.route.hold(to_client);
  auto update = a.start([&] { increment(db); });
  pass(1s);
  one.route.release(to_client);
  update.get();
  EXPECT_GT(two.handshakes, 0);
  EXPECT_EQ(db.counters().sessions, 1);
}

TEST_F(FindingThePrimary, NeitherALongWaitNorADistantServerIsSilence) {
  one.route.least_delay = one.route.most_delay = 120ms;
  Database db = connect_to_one();
  increment(db);
  const unsigned before = two.handshakes;
  stall_disk();
  auto update = a.start([&] { increment(db); });
  EXPECT_FALSE(update.done_within(3s));
  resume_disk();
  update.get();
  EXPECT_EQ(two.handshakes, before);
}

TEST_F(FindingThePrimary, AWarningOfASwitchoverPutsTheHandshakeBeforeIt) {
  Database db = connect_to_one();
  three.hold_hellos();
  const auto tell = [&](Cause cause) {
    const protocol::ServerFrame notice = Failure{cause, "a switchover", {}, "three"};
    one.route.connection()->send(to_client, {Packet::Kind::frame, encode(notice)});
    pass(moment);
  };
  tell(Cause::moving);
  EXPECT_EQ(three.handshakes, 1);
  std::ignore = db.status_json();
  EXPECT_EQ(db.counters().sessions, 1);

  tell(Cause::leaving);
  three.serve();
  pass(moment);
  EXPECT_EQ(db.counters().sessions, 2);
  EXPECT_EQ(three.handshakes, 1);
  EXPECT_EQ(two.handshakes, 0);
}

TEST_F(FindingThePrimary, AServerThatLeavesGetsAGoodbyeAndItsSuccessorAHello) {
  Database db = connect_to_one();
  three.serve();
  Connection& connection = *one.route.connection();
  std::optional<protocol::Request> last;
  connection.receivers[to_server] = [&](Connection& /*over*/, const Packet& packet) {
    if (packet.kind != Packet::Kind::frame) return;
    last = decode<protocol::ClientMessage>(packet.frame.bytes()).request;
  };
  const protocol::ServerFrame leaving = Failure{Cause::leaving, "a switchover", {}, "three"};
  connection.send(to_client, {Packet::Kind::frame, encode(leaving)});
  pass(moment);
  connection.receivers[to_server] = nullptr;
  EXPECT_TRUE(last && std::holds_alternative<protocol::Goodbye>(*last));
  EXPECT_EQ(db.counters().sessions, 2);
  EXPECT_EQ(two.handshakes, 0);
}

}  // namespace
}  // namespace strake::sim
