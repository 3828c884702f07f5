// A limited account gains nothing by sending what the library never would.
#include "api/catalogue.hpp"
#include "rights/changed_client.hpp"
#include "server/raw_client.hpp"

namespace strake::test {
namespace {

using client::Work;
using ForgedWrites = ChangedClient;

Buffer branch_over(PageId child, bool root = true) {
  return tree::Branch::build(1, root, std::array{tree::Branch::Child{.page = child}});
}

TEST_F(ForgedWrites, BlindWritesReachNoOtherPage) {
  const std::vector<std::pair<ObjectId, std::string>> targets = {
      {secret.parts[0], "the file \"secret\""},
      {total, "the file \"totals\""},
      {object_id(chunks_of(secret.drawing)[1], chunk_serial), "the file \"secret\""},
      {object_id(chunks_of(secret.scan)[1], chunk_serial), "the file \"secret\""},
      {object_id(leaf_of(secret), 99), "the index \"secret\""},
      {object_id(root_of(secret), tree::branch_serial), "the index \"secret\""},
      {object_id(api::roots::files + 1, 99), "sub is limited"},
      {object_id(check_out_page, 0), "catalogue"},
      {object_id(set_aside_orders, page_of(secret.parts[0])), "catalogue"},
      {object_id(0, 0), "catalogue"},
  };
  for (const auto& [id, words] : targets) {
    EXPECT_THAT(forging([id = id](Work& work) { work.put(id, Kind::plain, bytes_of("mine")); }),
                is_denied(words));
    EXPECT_THAT(forging([id = id](Work& work) { work.erase(id); }), is_denied(words));
  }
  expect_secret_unchanged();
}

TEST_F(ForgedWrites, AnAddCarriesNoOtherChangeWithIt) {
  const auto add_and_create = [&](Work& work) {
    EXPECT_TRUE(work.add(total, 0, 1));
    work.put(object_id(page_of(total), serial_of(total) + 1), Kind::plain, bytes_of("mine"));
  };
  EXPECT_THAT(forging(add_and_create), is_denied("may not change the file \"totals\""));
  EXPECT_EQ(weight(), 0);
}

TEST_F(ForgedWrites, ItCannotNameItselfTheOwnerOfAnothersPage) {
  const ObjectId own = deck.parts[0];
  const auto naming = [&](PageId page, Owner owner) {
    return forging([=](Work& work) { work.name_owner({page, owner}); });
  };
  using enum Owner::Kind;
  EXPECT_THAT(naming(chunks_of(secret.drawing)[0], {chunk, own}), is_denied("\"secret\""));
  EXPECT_THAT(naming(chunks_of(secret.scan)[0], {published, own}), is_denied("\"secret\""));
  EXPECT_THAT(naming(leaf_of(secret), {tree, root_of(deck)}), is_denied("\"secret\""));
  // Its own pages keep their owners too.
  EXPECT_THROW(naming(chunks_of(deck.drawing)[0], {chunk, own})(), Misuse);

  // A page that an engineer has been handed, and has yet to write.
  const auto engineer = api::connect(server.url(), {});
  Work other(*engineer, {});
  EXPECT_THAT(naming(other.fresh_page(chunk_file), {chunk, own}), is_denied("no file"));
  expect_secret_unchanged();
}

TEST_F(ForgedWrites, ItsNewPagesGoOnlyToWhatItMayWrite) {
  const auto giving = [&](Owner owner) {
    return forging([=](Work& work) {
      work.put(object_id(work.fresh_page(owner), chunk_serial), Kind::internal, bytes_of("x"));
    });
  };
  using enum Owner::Kind;
  EXPECT_THAT(giving({chunk, secret.parts[0]}), is_denied("\"secret\""));
  EXPECT_THAT(giving({tree, root_of(secret)}), is_denied("\"secret\""));
  EXPECT_THAT(giving({upload, 0}), is_denied("another account's upload"));
  EXPECT_THAT(giving({nobody, 0}), is_denied("no file"));
  const auto with_no_owner = [](Work& work) {
    work.put(object_id(work.fresh_page(chunk_file), chunk_serial), Kind::internal, bytes_of("x"));
  };
  EXPECT_THAT(forging(with_no_owner), is_denied("no file"));
}

TEST_F(ForgedWrites, ItsIndexCannotLeadIntoAnother) {
  const ObjectId root = object_id(root_of(deck), tree::branch_serial);
  const PageId foreign = leaf_of(secret);
  const PageId own = leaf_of(deck);
  const std::vector<std::function<void(Work&)>> forgeries = {
      [&](Work& work) { work.put(root, Kind::internal, branch_over(foreign).bytes()); },
      [&](Work& work) {
        work.put(object_id(own, tree::branch_serial), Kind::internal,
                 branch_over(foreign, false).bytes());
      },
      [&](Work& work) { tree::Leaf{.page = own, .donor = foreign}.save(work); },
      [&](Work& work) {
        work.patch(object_id(own, tree::header_serial), 6, bytes_of("donor."), 0, 4);
      },
      [&](Work& work) { work.put(root, Kind::internal, bytes_of("no branch")); },
      [&](Work& work) { work.erase(root); },
  };
  for (const auto& forgery : forgeries) EXPECT_THAT(forging(forgery), is_denied("out of its tree"));
  everyday_edit(sub);
}

TEST_F(ForgedWrites, AnIndexThatItHasSpoiltCanBeDropped) {
  using Child = tree::Branch::Child;
  const PageId root = root_of(deck);
  const PageId leaf = leaf_of(deck);
  forge([&](Work& work) {
    const PageId twice = tree::Tree(work, root).fresh_node();
    work.put(object_id(twice, tree::branch_serial), Kind::internal,
             branch_over(leaf, false).bytes());
    const std::array children{Child{"", root}, Child{"a", leaf}, Child{"b", twice},
                              Child{"c", twice}};
    work.put(object_id(root, tree::branch_serial), Kind::internal,
             tree::Branch::build(2, true, children).bytes());
  });
  EXPECT_NE(ask({"dump"}).code, 0);
  admin.update([](Transaction& tx) { tx.drop_index("deck"); });
  EXPECT_EQ(ask({"dump"}).code, 0);
  expect_secret_unchanged();
}

TEST_F(ForgedWrites, AnIndexWhoseBranchIsCutShortCanBeDropped) {
  const ObjectId root = object_id(root_of(deck), tree::branch_serial);
  const Buffer whole = stored(root);
  const Bytes cut = whole.bytes().first(whole.size() - 1);
  forge([&](Work& work) { work.put(root, Kind::internal, cut); });
  EXPECT_NE(ask({"dump"}).code, 0);
  admin.update([](Transaction& tx) { tx.drop_index("deck"); });
  EXPECT_EQ(ask({"dump"}).code, 0);
  expect_secret_unchanged();
}

TEST_F(ForgedWrites, AFileThatItHasSpoiltCanBeDroppedAndReverted) {
  const Revision sound = admin.create_revision("sound");
  const ObjectId chunk = object_id(chunks_of(deck.drawing)[0], chunk_serial);
  const Buffer stub = stored(deck.drawing);
  forge([&](Work& work) {
    work.put(deck.drawing, Kind::stub, stub.bytes());
    work.erase(chunk);
  });
  EXPECT_THROW(std::ignore = read(admin, deck.drawing), Corrupt);
  admin.update([](Transaction& tx) { tx.drop_file("deck"); });
  admin.update([&](Transaction& tx) { tx.revert("deck", sound); });
  EXPECT_TRUE(read(admin, deck.drawing) == deck.text(drawing_size));
  everyday_edit(sub);
}

TEST_F(ForgedWrites, ItsLocksOnAnothersBlockHoldNobodyUp) {
  const protocol::PageObjects all{page_of(secret.parts[0]), ObjectSet::all()};
  RawClient raw(sub_url);
  const protocol::Begin begin{.key = 1, .reserved = {{all.page, all.objects, all.objects}}};
  const protocol::Fetch fetch{.key = 1, .for_update = true, .pages = {{all.page, all.objects}}};
  std::ignore = raw.ask(
      {.disclosure = {.begun = {begin}, .progress = {{1, {all}, {all}}}}, .request = fetch});
  Database engineer = Database::connect(server.url());
  write(engineer, secret.parts[0], "at once");
  // Had it been in the way, it would have been overruled, and could no longer write.
  RedoBuilder redo;
  redo.put(deck.parts[0], Kind::plain, bytes_of("still running"));
  const protocol::Reply reply = raw.ask({.request = protocol::Commit{1, 1, redo.finish()}});
  EXPECT_TRUE(std::holds_alternative<protocol::Committed>(reply));
}

TEST_F(ForgedWrites, NoOtherRequestGivesItPower) {
  const std::vector<protocol::Request> requests = {
      protocol::TakePages{std::nullopt, 1},
      protocol::TakePages{secret.file, 1},
      protocol::TakeSerials{extent_of(page_of(secret.parts[0]))},
      protocol::TakeClaim{5, "", {{leaf_of(deck), ObjectSet::all()}}},
      protocol::TakeClaim{5, "", {{chunks_of(secret.scan)[0], ObjectSet::all()}}},
      protocol::End{1},
      protocol::RightsRequest(protocol::ChangeGrants{
          GrantGiven{{"sub", {Resource::Kind::file, fmt::underlying(secret.file)}, Right::write}}}),
      protocol::RightsRequest(protocol::ListGrants{}),
      protocol::RightsRequest(protocol::AskOwners{}),
  };
  RawClient raw(sub_url);
  for (const protocol::Request& request : requests) {
    const protocol::Reply reply = raw.ask({.request = request});
    ASSERT_TRUE(std::holds_alternative<protocol::Failure>(reply)) << request.index();
    EXPECT_EQ(std::get<protocol::Failure>(reply).cause, protocol::Cause::denied) << request.index();
  }
  for (const ExtentIndex extent : {ExtentIndex{0}, extent_of(page_of(total))}) {
    const protocol::Reply reply = raw.ask({.request = protocol::TakeSerials{extent}});
    EXPECT_EQ(std::get<protocol::Serials>(reply).count, 0);
  }
}

TEST_F(ForgedWrites, AGrantOfAnUnknownRightIsRefused) {
  changed = api::connect(server.url(), {});
  const Grant unknown{"sub", {Resource::Kind::file, fmt::underlying(secret.file)}, Right{3}};
  EXPECT_THROW(std::ignore = changed->change_grants(GrantGiven{unknown}), Misuse);
  everyday_edit(sub);
}

TEST_F(ForgedWrites, ThePageOfOwnerOrdersStaysEmpty) {
  changed = api::connect(server.url(), {});
  const ObjectId order = object_id(owner_orders, chunks_of(deck.drawing)[0]);
  EXPECT_THROW(forge([&](Work& work) { work.put(order, Kind::plain, bytes_of("12 bytes ...")); }),
               Misuse);
  for (const PageId page : {page_of(deck.parts[0]), check_out_page, PageId{1} << 30}) {
    EXPECT_THROW(forge([&](Work& work) { work.name_owner({page, {Owner::Kind::tree, 2}}); }),
                 Misuse);
  }
  server.restart();
  everyday_edit(sub);
}

}  // namespace
}  // namespace strake::test
