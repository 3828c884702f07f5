// No fetch of a limited account, however it is made up, brings a byte of a forbidden page.
#include "rights/changed_client.hpp"
#include "server/raw_client.hpp"

namespace strake::test {
namespace {

using protocol::Fetch;
using protocol::Keep;

class ForgedReads : public ChangedClient {
 public:
  static constexpr std::uint32_t plenty = limits::follow_bytes;

  // Everything that the server sends for the fetch, in a view and in an update.
  [[nodiscard]] static std::string answers(const std::string& url, Fetch fetch) {
    RawClient raw(url);
    fetch.key = 1;
    std::string all(
        text_of(encode(raw.ask({.disclosure = {.anchored = {1}}, .request = fetch})).bytes()));
    fetch.key = 2;
    return all +=
           text_of(encode(raw.ask({.disclosure = {.begun = {{2}}}, .request = fetch})).bytes());
  }

  [[nodiscard]] static bool tells_a_secret(std::string_view bytes) {
    return bytes.find("secret-") != std::string_view::npos;
  }

  // The same fetch does bring an engineer the secret, so the test has tried a real way.
  void expect_only_engineers_learn(const Fetch& fetch) {
    EXPECT_TRUE(tells_a_secret(answers(server.url(), fetch)));
    EXPECT_FALSE(tells_a_secret(answers(sub_url, fetch)));
  }

  // Only an account that is not limited can write such a stub.
  void plant_stub(ObjectId id, const Buffer& stub) const {
    const auto engineer = api::connect(server.url(), {});
    client::Work update(*engineer, {});
    update.put(id, Kind::stub, stub.bytes());
    update.commit();
  }

  [[nodiscard]] static protocol::PageRequest naming(ObjectId id) {
    return {page_of(id), ObjectSet(serial_of(id))};
  }
};

TEST_F(ForgedReads, NamedPagesAndUpkeep) {
  for (const PageId page : {page_of(secret.parts[0]), chunks_of(secret.drawing)[0],
                            chunks_of(secret.scan)[0], leaf_of(secret)}) {
    std::ignore = answers(server.url(), {.pages = {{page, ObjectSet::all()}}});  // Into memory.
    expect_only_engineers_learn({.pages = {{page, ObjectSet::all()}}});
    expect_only_engineers_learn({.bulk = true, .pages = {{page}}});
    expect_only_engineers_learn({.upkeep = {{page}}});
  }
}

TEST_F(ForgedReads, PagesThatAreOnlyOnTheDisk) {
  server.stop();
  server.start();
  const PageId root = root_of(secret);
  EXPECT_FALSE(tells_a_secret(answers(sub_url, {.pages = {naming(secret.parts[0])},
                                                .reach_bytes = plenty,
                                                .leads = {{secret.drawing, 2}},
                                                .seeks = {{root, secret.key(700)}}})));
}

TEST_F(ForgedReads, ReferencesGuessesAndChunks) {
  sub.update([&](Transaction& tx) {
    tx.write(deck.parts[0], std::as_bytes(std::span(secret.parts).first(1)));
  });
  std::ignore = read(admin, secret.parts[0]);
  expect_only_engineers_learn({.follow_bytes = plenty, .pages = {naming(deck.parts[0])}});
  expect_only_engineers_learn({.follow_bytes = plenty, .siblings = {secret.parts[7]}});
  expect_only_engineers_learn({.reach_bytes = plenty, .leads = {{deck.parts[0], 3}}});
  expect_only_engineers_learn({.reach_bytes = plenty, .leads = {{secret.drawing, 0}}});

  const Buffer stub = stored(secret.drawing);
  plant_stub(deck.parts[1], stub);
  expect_only_engineers_learn(
      {.pages = {naming(deck.parts[1])}, .reach_bytes = plenty, .chunks = true});
  EXPECT_THAT([&] { std::ignore = read(sub, deck.parts[1]); }, is_denied("\"secret\""));
}

TEST_F(ForgedReads, SeeksAndDescents) {
  for (const PageId from : {root_of(secret), leaf_of(secret)}) {
    expect_only_engineers_learn({.reach_bytes = plenty, .seeks = {{from, secret.key(700)}}});
    expect_only_engineers_learn({.descent = protocol::Descent{from, secret.key(700), 10}});
    const protocol::PageRequest own{root_of(deck), ObjectSet::all()};
    expect_only_engineers_learn(
        {.pages = {own, own}, .descent = protocol::Descent{from, secret.key(700)}});
  }
}

TEST_F(ForgedReads, AClaimToHaveAPageGetsItNoNotices) {
  const PageId page = page_of(secret.parts[0]);
  const auto hears_of_a_change = [&](const std::string& url) {
    const protocol::Base perfect{~CommitNumber{0}, ObjectSet::all()};
    const protocol::PageRequest request{.page = page, .keep = Keep::tracked, .base = perfect};
    RawClient raw(url);
    std::ignore = raw.ask({.disclosure = {.anchored = {1}},
                           .request = Fetch{.key = 1, .pages = {request}, .upkeep = {request}}});
    write(admin, secret.parts[0], "secret-change");
    raw.send({.request = protocol::Ping{}});
    return !std::get<protocol::ServerMessage>(raw.receive().value()).notices.changes.empty();
  };
  EXPECT_TRUE(hears_of_a_change(server.url()));
  EXPECT_FALSE(hears_of_a_change(sub_url));
}

TEST_F(ForgedReads, AComparisonConfirmsNoGuessAtAnothersChunk) {
  write(sub, deck.parts[0], secret.text(sketch_size));
  const Revision guessed = admin.create_revision("guessed");
  const Buffer stub = stored(secret.sketch);
  plant_stub(deck.parts[0], stub);
  const auto differences = [&](View& view) {
    return std::ranges::distance(view.changes(guessed, deck.file));
  };
  EXPECT_EQ(admin.view(differences), 0);
  EXPECT_EQ(sub.view(differences), 1);
}

TEST_F(ForgedReads, AnothersUploadIsForbiddenUntilItIsPublished) {
  Database bob = Database::connect(server.add_user("bob", "limited"));
  must({"grant", "bob", "write", "deck"});
  Upload upload = bob.upload();
  upload.append(bytes_of(secret.text(scan_size)));
  const auto pages_with_a_secret = [&] {
    int count = 0;
    for (PageId first = 0; first < 12 * extent_pages; first += 4) {
      client::Work view(*changed);
      for (const Page& page :
           view.read_pages(std::array{first, first + 1, first + 2, first + 3}, true)) {
        count += tells_a_secret(text_of(page.encoded().bytes())) ? 1 : 0;
      }
    }
    return count;
  };
  EXPECT_EQ(pages_with_a_secret(), 0);
  bob.update([&](Transaction& tx) { tx.write(deck.parts[0], upload); });
  EXPECT_EQ(pages_with_a_secret(), Stub::chunks_for(scan_size));
}

TEST_F(ForgedReads, NoOtherRequestTellsOfTheRest) {
  const std::vector<protocol::Request> requests = {
      protocol::ListPages{1, secret.file},
      protocol::ListPages{1, tree_file},
      protocol::AskInventory{1},
      protocol::TakeWatch{.key = 7, .files = {chunk_file}},
      protocol::TakeWatch{.key = 7, .objects = {{leaf_of(secret), ObjectSet::all()}}},
      protocol::TakeWatch{.key = 7, .objects = {{PageId{1} << 20, ObjectSet::all()}}},
      protocol::RevisionRequest(protocol::Compare{1, 1, protocol::Compare::Pages{}}),
      protocol::RevisionRequest(protocol::Compare{1, 1, protocol::Compare::Keys{root_of(secret)}}),
  };
  RawClient raw(sub_url);
  std::ignore = raw.ask({.disclosure = {.anchored = {1}}, .request = protocol::Ping{}});
  for (const protocol::Request& request : requests) {
    const protocol::Reply reply = raw.ask({.request = request});
    ASSERT_TRUE(std::holds_alternative<protocol::Failure>(reply)) << request.index();
    EXPECT_EQ(std::get<protocol::Failure>(reply).cause, protocol::Cause::denied) << request.index();
  }
}

}  // namespace
}  // namespace strake::test
