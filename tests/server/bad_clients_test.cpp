// A client with a good account that breaks the rules hurts only itself.
#include <deque>

#include <nlohmann/json.hpp>

#include "model/limits.hpp"
#include "server/guarded_server.hpp"
#include "server/raw_client.hpp"

namespace strake::test {
namespace {

using namespace protocol;
using testing::Optional;
using testing::VariantWith;

using BadClient = GuardedServer;

constexpr Key key = 1;

Buffer filled(std::size_t size) { return Buffer::copy(bytes_of(std::string(size, 'x'))); }

Commit commit_of(ObjectId id, std::string_view text) {
  RedoBuilder redo;
  redo.put(id, Kind::plain, bytes_of(text));
  return {.key = key, .sequence = 1, .last_part = redo.finish()};
}

ClientMessage blind_write(ObjectId id, std::string_view text) {
  return {.disclosure = {.begun = {{.key = key}}}, .request = commit_of(id, text)};
}

TEST_F(BadClient, ThatSendsGarbageIsToldAndDropped) {
  for (const Buffer& garbage : {Buffer(), filled(1), filled(100), filled(limits::client_frame)}) {
    RawClient client(server.url());
    client.send_frame(garbage);
    EXPECT_THAT(client.last_words(), Optional(is_failure(Cause::misuse, "cannot accept")));
  }
}

TEST_F(BadClient, ThatCorruptsTheEncryptedStreamIsDropped) {
  RawClient client(server.url());
  client.send_plain(std::string("\x17\x03\x03\x00\x20", 5) + std::string(32, 'x'));
  EXPECT_EQ(client.receive(), std::nullopt);
}

TEST_F(BadClient, ThatAnnouncesAnOversizedFrameIsRefusedAtOnce) {
  RawClient client(server.url());
  client.begin_frame(filled(limits::client_frame + 1));
  EXPECT_THAT(client.last_words(), Optional(is_failure(Cause::misuse, "the limit is 8388608")));
}

TEST_F(BadClient, ThatStopsInMidFrameLosesItsLease) {
  std::deque<RawClient> clients;
  for (int i = 0; i < 32; ++i) {
    clients.emplace_back(server.url()).begin_frame(filled(limits::client_frame));
  }
  for (RawClient& client : clients) {
    EXPECT_THAT(client.last_words(), Optional(is_failure(Cause::unavailable, "lease")));
  }
}

TEST(BadClients, ThatStopInMidFrameShareOnePoolOfMemory) {
  const ServerProcess server;
  const auto refused = [&] { return server.log().find("no room") != std::string::npos; };
  const auto crowd_in = [&](int count) {
    std::deque<RawClient> clients;
    const Buffer frame = filled(limits::client_frame);
    while (std::ssize(clients) < count) {
      clients.emplace_back(server.url()).begin_frame(frame, limits::client_frame / 2);
    }
    Database::connect(server.url()).update([&](Transaction& edit) {
      edit.create_file(std::to_string(count));
    });
    return clients;
  };
  for (const int count : {20, 21, 22}) {
    crowd_in(count);
    ASSERT_TRUE(eventually([&] {
      return Database::connect(server.url()).status_json().find("raw") == std::string::npos;
    }));
  }
  EXPECT_FALSE(refused()) << "those that left did not give their memory back";

  // A frame that stops costs its lease, so a slow test could not fill the pool with those. Pieces
  // take all but the last 9 MiB, and leave room for heartbeats.
  std::deque<RawClient> holders;
  const auto keep_leases = [&] {
    for (RawClient& holder : holders) {
      holder.send_frame(Frame{encode(Heartbeat{never}), Frame::Kind::heartbeat});
    }
  };
  const Buffer frame = filled(limits::client_frame);
  while (holders.size() < 33) {
    holders.emplace_back(server.url());
    keep_leases();
    holders.back().send_frame(Frame{frame, Frame::Kind::piece});
  }
  ASSERT_FALSE(refused());
  std::deque<RawClient> clients;
  EXPECT_TRUE(eventually([&] {
    keep_leases();
    if (clients.size() == 15) clients.pop_front();
    clients.emplace_back(server.url()).begin_frame(frame, frame.size() / 2);
    return refused();
  }));
}

std::size_t sessions_of(const Database& database, const std::string& account) {
  return std::ranges::count_if(
      nlohmann::json::parse(database.status_json()).at("sessions"),
      [&](const nlohmann::json& session) { return session.at("account") == account; });
}

TEST(BadClients, N1ThatFillThePoolGiveWayToAnotherAccount) {
  const ServerProcess server;
  const Database database = Database::connect(server.url());
  std::deque<RawClient> clients;
  const auto keep_leases = [&] {
    for (RawClient& client : clients) {
      client.send_frame(Frame{encode(Heartbeat{never}), Frame::Kind::heartbeat});
    }
  };
  const Buffer frame = filled(limits::client_frame);
  const auto crowd_in = [&](const std::string& url, int count) {
    while (count-- > 0) {
      clients.emplace_back(url);
      keep_leases();
      clients.back().send_frame(Frame{frame, Frame::Kind::piece});
    }
  };
  const std::string editor = server.add_user("editor", "read-write");
  crowd_in(server.add_user("guest", "read-only"), 33);  // All but the last 9 MiB.
  crowd_in(editor, 4);
  EXPECT_TRUE(eventually([&] {
    keep_leases();
    return sessions_of(database, "guest") <= 30;
  }));
  EXPECT_EQ(sessions_of(database, "editor"), 4);
}

// Four replies built ahead for each would be more than the pool has.
TEST(BadClients, N1ThatReadSlowlyAreSentLessAheadWhileThePoolIsTight) {
  const ServerProcess server;
  Database database = Database::connect(server.url());
  const PageId page = database.update([](Transaction& edit) {
    const FileId file = edit.create_file("pages");
    const auto create = [&] { return edit.create(file, filled(1600).bytes()); };
    return page_of(std::array{create(), create(), create()}.front());
  });
  const std::vector<PageRequest> pages(limits::pages_per_fetch, {page, ObjectSet::all()});
  const std::string url = server.add_user("guest", "read-only");
  std::deque<RawClient> clients;
  while (clients.size() < 160) {
    clients.emplace_back(url).send({.disclosure = {.anchored = {key}}});
    for (int i = 0; i < 20; ++i)
      clients.back().send({.request = Fetch{.key = key, .pages = pages}});
  }
  EXPECT_TRUE(eventually([&] { return sessions_of(database, "guest") == 0; })) << "leases end";
  EXPECT_THAT(server.log(), testing::Not(testing::HasSubstr("no room")));
}

// The account is read-only, so whatever the damage turns the message into, nothing may change.
TEST_F(BadClient, ThatDamagesEachByteOfAMessageChangesNothing) {
  const ObjectId id = create("sound");
  const std::string url = server.add_user("viewer", "read-only");
  const ClientMessage fetch = {
      .disclosure = {.anchored = {key}, .evicted = {page_of(id)}},
      .request = Fetch{.key = key, .pages = {{page_of(id), ObjectSet::all()}}}};
  for (const Buffer& sound : {encode(fetch), encode(blind_write(id, "damaged"))}) {
    for (std::size_t at = 0; at < sound.size(); ++at) {
      std::string damaged(text_of(sound.bytes()));
      damaged[at] = static_cast<char>(~damaged[at]);
      RawClient client(url);
      client.send_frame(Buffer::copy(bytes_of(damaged)));
      client.send({.request = Goodbye{}});
      std::ignore = client.last_words();
    }
  }
  EXPECT_EQ(read(id), "sound");
}

TEST_F(BadClient, CannotCommitMalformedRedo) {
  const ObjectId id = create("sound");
  const std::string text = "forged";
  std::string message(text_of(encode(blind_write(id, text)).bytes()));
  message.at(message.find(text) - sizeof(std::uint32_t)) += 1;  // The record's size.
  RawClient client(server.url());
  client.send_frame(Buffer::copy(bytes_of(message)));
  EXPECT_THAT(client.last_words(), Optional(is_failure(Cause::misuse, "cannot accept")));
  EXPECT_EQ(read(id), "sound");
}

TEST_F(BadClient, CannotWriteIdsThatWereNeverHandedOut) {
  for (const ObjectId forged : {object_id(4'000'000, 1), object_id(page_of(create("")), ~0U)}) {
    EXPECT_THAT(RawClient(server.url()).ask(blind_write(forged, "forged")),
                VariantWith<Failure>(is_failure(Cause::misuse, "never handed out")));
    EXPECT_THROW(std::ignore = read(forged), NotFound);
  }
}

TEST_F(BadClient, CannotCommitATransactionThatItNeverBegan) {
  const ObjectId id = create("sound");
  EXPECT_THAT(RawClient(server.url()).ask({.request = commit_of(id, "forged")}),
              VariantWith<Failure>(testing::_));
  EXPECT_EQ(read(id), "sound");
}

TEST_F(BadClient, ThatCommitsWithoutItsLocksCannotPassAClaim) {
  const ObjectId id = create("sound");
  const Claim claim = database.claim(id);
  EXPECT_THAT(RawClient(server.url()).ask(blind_write(id, "forged")),
              VariantWith<Failure>(is_failure(Cause::claimed, "admin")));
  EXPECT_EQ(read(id), "sound");
}

// The server takes the missing locks itself, so the two are ordered like any others.
TEST_F(BadClient, ThatCommitsWithoutItsLocksCannotBeOverwrittenUnseen) {
  const ObjectId id = create("first");
  Transaction honest = database.begin();
  const std::string seen(text_of(honest.read(id)));
  EXPECT_THAT(RawClient(server.url()).ask(blind_write(id, "second")),
              VariantWith<Committed>(testing::_));
  const auto finish = [&] {
    honest.write(id, bytes_of(seen + " and third"));
    honest.commit();
  };
  EXPECT_THROW(finish(), Conflict);
  EXPECT_EQ(read(id), "second");
}

TEST_F(BadClient, CannotWriteWithAReadOnlyAccount) {
  const ObjectId id = create("sound");
  EXPECT_THAT(RawClient(server.add_user("viewer", "read-only")).ask(blind_write(id, "forged")),
              VariantWith<Failure>(is_failure(Cause::denied, "read")));
  EXPECT_EQ(read(id), "sound");
}

// Each request asks for 200 KB, so the replies would come to 20 GB.
TEST_F(BadClient, ThatNeverReadsIsDropped) {
  const PageId page = page_of(create(std::string(1600, 'x')));
  const Buffer fetch = encode(
      ClientMessage{.request = Fetch{.key = key,
                                     .pages = std::vector<PageRequest>(limits::pages_per_fetch,
                                                                       {page, ObjectSet::all()})}});
  RawClient client(server.url());
  client.send({.disclosure = {.anchored = {key}}});
  int sent = 0;
  while (sent < 100'000 && client.send_frame(fetch)) ++sent;
  EXPECT_LT(sent, 100'000);
  EXPECT_TRUE(eventually([&] { return database.status_json().find("raw") == std::string::npos; }));
}

ListCommits listing_of_runs(std::size_t runs) {
  ObjectSet scattered;
  for (Serial serial = 0; serial < 2 * runs; serial += 2) scattered.add({serial, serial});
  return {.entries = 1, .objects = {{0, std::move(scattered)}}};
}

TEST_F(BadClient, ThatNeverReadsCanQueueFewLargeListings) {
  const PageId page = page_of(create(std::string(1600, 'x')));
  const Fetch fetch{
      .key = key,
      .pages = std::vector<PageRequest>(limits::pages_per_fetch, {page, ObjectSet::all()})};
  RawClient client(server.url());
  client.send({.disclosure = {.anchored = {key}}});
  for (int i = 0; i < 200; ++i) client.send({.request = fetch});  // Their replies fill the link.
  const Buffer listing = encode(ClientMessage{.request = listing_of_runs(limits::watched)});
  int sent = 0;
  while (sent < 200 && client.send_frame(listing, std::chrono::seconds(1))) ++sent;
  EXPECT_LT(sent, 200);
  expect_bystander_served();
}

TEST_F(BadClient, CannotListMoreObjectsThanItCouldWatch) {
  EXPECT_THAT(RawClient(server.url()).ask({.request = listing_of_runs(limits::watched + 1)}),
              VariantWith<Failure>(is_failure(Cause::misuse, "too many files and objects")));
}

TEST_F(BadClient, ThatFloodsGetsOnlyItsShare) {
  const Buffer empty = encode(ClientMessage{});
  const Buffer large =
      encode(ClientMessage{.disclosure = {.evicted = std::vector<PageId>(50'000)}});
  std::atomic<int> sent = 0;
  std::vector<std::jthread> flooders;
  for (const Buffer& frame : {empty, empty, empty, large}) {
    flooders.emplace_back([&, frame](const std::stop_token& stop) {
      RawClient client(server.url());
      while (!stop.stop_requested() && client.send_frame(frame)) ++sent;
    });
  }
  ASSERT_TRUE(eventually([&] { return sent > 100'000; }));
  for (int i = 0; i < 10; ++i) expect_bystander_served();
}

// Their replies share a report, which ThreadSanitizer watches being replaced.
TEST_F(BadClient, ThatAskForTheStatusTogetherAreEachAnswered) {
  std::vector<std::jthread> askers(8);
  for (std::jthread& asker : askers) {
    asker = std::jthread([&] {
      RawClient client(server.url());
      for (int i = 0; i < 100; ++i) {
        ASSERT_THAT(client.ask({.request = AskStatus{}}), VariantWith<Status>(testing::_));
      }
    });
  }
}

// Each request asks for 200 KB. The kernel would take megabytes of that, if it were offered them.
TEST_F(BadClient, ThatReadsSlowlyGetsASmallReplyAheadOfItsPages) {
  const PageId page = page_of(create(std::string(1600, 'x')));
  const std::vector<PageRequest> pages(limits::pages_per_fetch, {page, ObjectSet::all()});
  RawClient client(server.url());
  client.send({.disclosure = {.anchored = {key}}});
  for (int i = 0; i < 100; ++i) client.send({.request = Fetch{.key = key, .pages = pages}});
  client.send({.disclosure = {.begun = {{.key = key + 1}}}, .request = Ping{}});
  ASSERT_TRUE(eventually([&] {
    const auto sessions = nlohmann::json::parse(database.status_json()).at("sessions");
    return std::ranges::any_of(sessions, [](const auto& session) {
      return session.at("label") == "raw" && session.at("transactions") == 1;
    });
  }));

  int ahead = 0;
  for (bool answered = false; !answered;) {
    const auto message = std::get<ServerMessage>(client.receive().value());
    for (const Answer& answer : message.answers) {
      answered = answered || std::holds_alternative<Done>(answer.reply);
      ahead += answered ? 0 : 1;
    }
  }
  EXPECT_LE(ahead, 4);
}

// It is no fault to send ahead, though the server's limits then make the client wait.
TEST_F(BadClient, ThatSendsFarAheadGetsEveryReplyOnce) {
  const PageId page = page_of(create(std::string(1600, 'x')));
  RawClient client(server.url());
  client.send({.disclosure = {.anchored = {key}}});
  constexpr MessageNumber requests = 600;
  for (MessageNumber i = 0; i < requests; ++i) {
    const std::vector<PageRequest> pages(1 + i % 16, {page, ObjectSet::all()});
    ASSERT_TRUE(client.send({.request = Fetch{.key = key, .bulk = i % 3 == 0, .pages = pages}}));
  }
  for (std::set<MessageNumber> answered; answered.size() < requests;) {
    const auto message = std::get<ServerMessage>(client.receive().value());
    for (const auto& [request, reply] : message.answers) {
      ASSERT_TRUE(request >= 2 && request < requests + 2 && answered.insert(request).second);
      ASSERT_EQ(std::get<Pages>(reply).pages.size(), 1 + (request - 2) % 16);
    }
  }
}

}  // namespace
}  // namespace strake::test
