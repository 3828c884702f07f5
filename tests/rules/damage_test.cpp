// What users and operators can do about a damaged page.
#include <random>

#include "api/catalogue.hpp"
#include "api/chunks.hpp"
#include "api/index_ids.hpp"
#include "engine/writing/page_scan.hpp"
#include "lost/aside.hpp"
#include "lost/passes.hpp"
#include "lost/salvage_view.hpp"
#include "rules/raw_client.hpp"
#include "rules/stage.hpp"
#include "tree/cursor.hpp"
#include "tree/reshape.hpp"

namespace strake::sim {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

class W5 : public Stage {
 protected:
  // Takes all redo so far into images, and out of the log.
  void clean() {
    const std::uint64_t written = status()["commit"];
    while (status()["store"]["checkpoint"] < written) c.write({r}, std::string(1500, 'r'));
  }

  // Flips a bit in every image of the page that is no older than `from`, or flips it back.
  void flip(PageId page, CommitNumber from = 0) {
    auto& images = server.disk().contents("pages/images");
    for (std::size_t at = 0; at < images.size(); at += 64) {
      if (load<CommitNumber>(&images[at + 16]) < from) continue;
      if (load<PageId>(&images[at + 12]) == page) images[at] ^= std::byte{1};
    }
  }

  // Whether this is a read of the page's image alone.
  bool reads_only(const SimDisk::Operation& operation, PageId page) {
    if (operation.name != "pages/images" || operation.reads.size() != 1) return false;
    const auto& [offset, into] = operation.reads.front();
    if (into.size() > 2 * block_size) return false;
    const auto& images = server.disk().contents("pages/images");
    for (std::size_t at = offset; at < offset + block_size; at += 64) {
      if (load<PageId>(&images[at + 12]) == page) return true;
    }
    return false;
  }

  void damage(PageId page, CommitNumber from = 0) {
    server.stop(Crash::kill);
    flip(page, from);
    start_server();
  }

  // The page whose image has the text.
  PageId page_with(std::string_view text) {
    const Bytes images = server.disk().contents("pages/images");
    std::size_t at = text_of(images).rfind(text) / 64 * 64;
    // Only a frame's header has a size and then a page that small.
    while (load<std::uint32_t>(&images[at + 8]) > 100'000 ||
           load<std::uint32_t>(&images[at + 8]) < 20 || load<PageId>(&images[at + 12]) > 5000 ||
           load<CommitNumber>(&images[at + 16]) > 5000) {
      at -= 64;
    }
    return load<PageId>(&images[at + 12]);
  }

  std::shared_ptr<client::Client> connect() {
    Workstation& station = world.add_workstation("operator");
    if (distance) station.route.least_delay = station.route.most_delay = *distance;
    return std::make_shared<client::Client>(
        std::make_unique<Link>(scheduler, station),
        client::Settings{.account = "operator", .cache_bytes = limits::mib, .timeout = 60s});
  }

  // `meanwhile` runs once, after the survey has read all pages that often.
  std::vector<std::string> losses(bool erase, int passes = 0, const Action& meanwhile = {}) {
    std::vector<std::string> all;
    const bool foreseeable = erase && !meanwhile;
    const std::vector<std::string> foreseen = foreseeable ? losses(false) : all;
    lost::find_losses(
        *connect(), erase,
        [&](auto done, auto total) {
          if (done == total && --passes == 0) meanwhile();
        },
        [&](auto& loss) { all.push_back(loss); });
    if (foreseeable) {
      EXPECT_EQ(all, foreseen);
    }
    return all;
  }

  // Says whether nothing is left aside. What it told is then in `told`.
  bool put_back() {
    told.clear();
    return lost::put_back(
        *connect(), [](auto, auto) {}, [&](const auto& found) { told.push_back(found.what); });
  }
  // The order of `--put-back` when it is done, which earlier releases also logged on request.
  void order_giving_up() {
    const auto client = connect();
    lost::run_update(*client, /*trial=*/false,
                     [](client::Work& update) { update.erase(object_id(give_up_orders, 0)); });
  }
  std::vector<std::string> aside() { return lost::list_aside(*connect()); }

  // The pages fail for as long as it takes to erase them and to do `meanwhile`.
  void erase_while_failing(const std::vector<PageId>& pages, const Action& meanwhile = {}) {
    auto& images = server.disk().contents("pages/images");
    std::vector<std::size_t> places;
    server.stop(Crash::kill);
    for (std::size_t at = 0; at < images.size(); at += 64) {
      if (std::ranges::count(pages, load<PageId>(&images[at + 12])) > 0) places.push_back(at);
    }
    std::vector<std::uint64_t> sound;
    for (const std::size_t at : places) {
      sound.push_back(load<std::uint64_t>(&images[at]));
      store(&images[at], ~sound.back());
    }
    start_server();
    EXPECT_THAT(losses(true), Not(IsEmpty()));
    if (meanwhile) meanwhile();
    auto& later = server.disk().contents("pages/images");
    for (std::size_t i = 0; i < places.size(); ++i) {
      const std::size_t at = places[i];
      if (at < later.size() && load<std::uint64_t>(&later[at]) == ~sound[i])
        store(&later[at], sound[i]);
    }
  }

  // Enough for every place that is free to be used again.
  void churn() {
    for (int round = 0; round < 3; ++round) {
      for (const ObjectId id : objects.many) c.write({id}, std::string(1500, 'c'));
      clean();
      pass(5s);
      restart_server();
    }
  }

  void expect_all_well() {
    EXPECT_THAT(losses(false), IsEmpty());
    pass(5s);
    restart_server();
    EXPECT_THAT(status()["problems"], IsEmpty());
  }

  const std::string text = std::string(200, 'a');
  std::vector<std::string> told;
  std::optional<Duration> distance;  // Of the operator from the server.
};

TEST_F(W5, BH9NothingIsErasedOfAPageThatFailsOnlyAFewReads) {
  a.write({p}, text);
  clean();
  damage(page_of(p));
  const auto usual = server.disk().before;
  const auto heal_soon = [&] {
    server.disk().before = [&, reads = 0](const auto& operation) mutable {
      const bool read = operation.kind == SimDisk::Operation::Kind::read;
      if (read && operation.name == "pages/images" && ++reads == 24) flip(page_of(p));
      return usual(operation);
    };
  };
  EXPECT_THAT(losses(true, 1, heal_soon), IsEmpty());
  server.disk().before = usual;
  EXPECT_EQ(truth(p), text);
  expect_all_well();
}

TEST_F(W5, BR1NorOfOneThatTheServerIsStillTrying) {
  a.write({p}, text);
  clean();
  damage(page_of(p));
  bool recovered = false;
  bool may_recover = false;
  server.before_disk = [&](const auto& operation) {
    if (recovered || !reads_only(operation, page_of(p))) return false;
    recovered = may_recover;
    if (recovered) flip(page_of(p));
    server.disk().set_now(server.disk().now() + 3s);
    if (recovered) pass(3s);
    return !recovered;
  };
  EXPECT_THROW((void)truth(p), Corrupt);
  may_recover = true;
  while (!recovered) pass(10ms);
  EXPECT_THAT(losses(true, 1, [] {}), IsEmpty());
  pass(3s);
  server.before_disk = nullptr;
  EXPECT_EQ(truth(p), text);
  expect_all_well();
}

TEST_F(W5, AWriteFromACachedCopyCanBeRead) {
  a.write({p}, text);
  clean();
  ASSERT_EQ(a.read(p), text);
  damage(page_of(p));
  a.write({p}, text.substr(1) + "b");
  clean();
  restart_server();
  EXPECT_THAT(status()["problems"].dump(), HasSubstr("pages/images is damaged"));
  EXPECT_EQ(truth(p), text.substr(1) + "b");
  EXPECT_THROW((void)truth(p2), Corrupt);

  EXPECT_THAT(losses(false), ElementsAre(HasSubstr("file \"p\": the objects with ids from")));
  EXPECT_THROW((void)truth(p2), Corrupt);
  EXPECT_EQ(losses(true).size(), 1U);
  EXPECT_THROW(a.read(p2), NotFound);
  expect_all_well();
  EXPECT_EQ(truth(p), text.substr(1) + "b");
}

TEST_F(W5, N4AnObjectThatMayBeGoneIsNotErasedAgain) {
  const auto erase = [&](Transaction& txn) { txn.erase(p2); };
  a.db.update(erase);
  clean();
  damage(page_of(p));
  EXPECT_THROW(b.db.update(erase), Corrupt);
}

TEST_F(W5, WhatIsLostCanBeErasedAndDropped) {
  clean();
  ASSERT_EQ(a.read(p2), "0");
  damage(page_of(p));
  a.db.update([&](Transaction& txn) { txn.erase(p2); });
  EXPECT_THROW((void)truth(p2), NotFound);
  b.db.update([&](Transaction& txn) {
    const Savepoint before = txn.savepoint();
    txn.drop_file("p");
    txn.roll_back(before);
    txn.create_at(p2, bytes_of("again"));
  });
  EXPECT_THROW((void)truth(p), Corrupt);
  b.db.update([&](Transaction& txn) { txn.drop_file("p"); });
  expect_all_well();
}

TEST_F(W5, ADropIsRefusedUnderALostClaimOnlyIfItErasesAnothersEdit) {
  clean();
  const Claim claim = a.db.claim(p);
  ASSERT_EQ(b.read(p), "0");
  restart_server();
  b.write({p}, text);
  damage(page_of(p));
  const auto drop = [&] { a.db.update([](Transaction& txn) { txn.drop_file("p"); }); };
  EXPECT_THROW(drop(), ClaimLost);
  b.db.update([&](Transaction& txn) { txn.erase(p); });
  ASSERT_THROW((void)truth(p2), Corrupt);
  drop();
  expect_all_well();
}

TEST_F(W5, BE2AWatchRereadsWhenLostObjectsAreErased) {
  for (const bool dropping : {true, false}) {
    const std::string name = dropping ? "dropped" : "mended";
    FileId watched{};
    const ObjectId second = a.db.update([&](Transaction& txn) {
      watched = txn.create_file(name);
      std::ignore = txn.create(watched, bytes_of("0"));
      return txn.create(watched, bytes_of("0"));
    });
    clean();
    damage(page_of(second));
    Actor watcher(world, "watcher of " + name);
    std::array watches{watcher.db.watch(watched), watcher.db.watch(second)};
    if (dropping) {
      b.db.update([&](Transaction& txn) { txn.drop_file(name); });
    } else {
      std::ignore = losses(true);
    }
    for (Watch& watch : watches) EXPECT_TRUE(watch.next(1s).reread) << name;
  }
}

TEST_F(W5, BE2ButIsToldOfEachObjectOfASoundPage) {
  Watch watch = a.db.watch(file);
  b.db.update([&](Transaction& txn) { txn.drop_file("p"); });
  const News news = watch.next(1s);
  EXPECT_FALSE(news.reread);
  EXPECT_EQ(news.changes.size(), 2);
}

TEST_F(W5, H4AViewReadsOnOnceTheErrorHasPassed) {
  clean();
  const auto through_an_error = [&](auto read) {
    damage(page_of(p));
    Actor(world, "viewer").db.view([&](View& view) {
      EXPECT_THROW(read(view), Corrupt);
      flip(page_of(p));
      EXPECT_NO_THROW(read(view));
    });
  };
  through_an_error([&](View& view) { (void)view.read(p); });
  through_an_error([&](View& view) { view.prefetch(std::array{p, p2}); });
}

TEST_F(W5, AD4AnUpdateFindsAnIndexOnceTheErrorHasPassed) {
  const IndexId index = a.db.update([&](Transaction& txn) {
    const IndexId made = txn.create_index("names");
    txn.bind(made, "bolt", p);
    return made;
  });
  clean();
  damage(static_cast<PageId>(index));
  int runs = 0;
  Actor(world, "editor").db.update([&](Transaction& txn) {
    ASSERT_EQ(++runs, 1);
    EXPECT_THROW((void)txn.lookup(index, "bolt"), Corrupt);
    flip(static_cast<PageId>(index));
    EXPECT_EQ(txn.lookup(index, "bolt"), p);
  });
}

TEST_F(W5, H4ADropLeavesNothingWheneverTheErrorPasses) {
  const auto usual = server.disk().before;
  for (int reads = 1; reads <= 20; ++reads) {
    const ObjectId id = a.db.update(
        [&](Transaction& txn) { return txn.create(txn.create_file("doomed"), bytes_of("0")); });
    clean();
    damage(page_of(id));
    int left = reads;
    server.disk().before = [&](const auto& operation) {
      if (operation.name == "pages/images" && --left == 0) flip(page_of(id));
      return usual(operation);
    };
    b.db.update([&](Transaction& txn) { txn.drop_file("doomed"); });
    server.disk().before = usual;
    EXPECT_THROW((void)truth(id), NotFound) << "after " << reads << " reads";
  }
}

TEST_F(W5, H4ARepairEndsIfAPageThatItTookForLostReadsAgain) {
  a.write({p}, text);
  clean();
  damage(page_of(p));
  const auto tool = connect();
  client::Work update(*tool, client::Inheritance{});
  const lost::SalvageView salvage(update, {}, {page_of(p)});
  EXPECT_FALSE(salvage.page(page_of(p)).find(serial_of(p)));
  flip(page_of(p));
  EXPECT_THROW(std::ignore = salvage.page(page_of(p)), Conflict);
}

TEST_F(W5, D5ALostObjectThatIsClaimedIsNotDropped) {
  clean();
  ASSERT_EQ(a.read(p2), "0");
  damage(page_of(p));
  const Claim claim = a.db.claim(p2);
  EXPECT_THROW(b.db.update([&](Transaction& txn) { txn.drop_file("p"); }), Claimed);
  EXPECT_THROW(losses(true), Claimed);
}

TEST_F(W5, D6ErasingGetsPastAnEditor) {
  clean();
  const ObjectId edited = objects.many.front();
  std::ignore = a.read(edited);
  for (const ObjectId id : objects.many) damage(page_of(id));
  a.write({edited}, "0");
  server.slowest_disk_operation = 20ms;
  bool done = false;
  auto editor = a.start([&] {
    while (!done) a.increment(edited);
  });
  EXPECT_NO_THROW(EXPECT_EQ(losses(true).size(), objects.many.size()));
  done = true;
  editor.get();
  expect_all_well();
}

// A page reads badly for only part of a call.
class PassingDamage : public W5 {
 protected:
  const std::string drawing = "the drawing" + std::string(3000, 'd');
};

TEST_F(PassingDamage, ARevertRevivesWhatItsOwnDropCouldNotRead) {
  const Revision issued = a.db.create_revision("B");
  clean();
  damage(page_of(p));
  Actor(world, "newcomer").db.update([&](Transaction& txn) {
    txn.drop_file("p");
    flip(page_of(p));
    EXPECT_EQ(txn.revert("p", issued).revived, 2U);
  });
  EXPECT_EQ(truth(p), "0");
  EXPECT_EQ(truth(p2), "0");
}

TEST_F(PassingDamage, ARevertErasesNoPageWhicheverOfItsReadsFail) {
  const Revision issued = a.db.create_revision("B");
  a.db.update([&](Transaction& txn) { txn.create_near(p, bytes_of(drawing)); });
  clean();
  damage(page_with("the drawing"));
  ASSERT_THAT(losses(true), Not(IsEmpty()));  // It sets p's page aside too, for the stub.
  clean();
  const auto usual = server.disk().before;
  for (int sound_reads = 0, reads = 1; reads > sound_reads; ++sound_reads) {
    restart_server();
    reads = 0;
    server.disk().before = [&](const auto& operation) {
      const bool read = operation.kind == SimDisk::Operation::Kind::read;
      if (read && operation.name == "pages/images" && reads++ == sound_reads) flip(page_of(p));
      return usual(operation);
    };
    try {
      Actor(world, "newcomer").db.update([&](Transaction& txn) { txn.revert("p", issued); });
      reads = std::min(reads, sound_reads + 1);
    } catch (const Corrupt&) {
      reads = sound_reads + 2;
    }
    server.disk().before = usual;
    if (reads > sound_reads) flip(page_of(p));
    ASSERT_EQ(truth(p2), "0") << sound_reads;
  }
}

TEST_F(PassingDamage, AComparisonDoesNotTakeAChunkThatItCannotReadForAChange) {
  a.write({p}, drawing);
  const Revision issued = a.db.create_revision("B");
  a.write({p}, "small");
  a.write({p}, drawing);
  clean();
  const auto count_changes = [&] {
    return Actor(world, "newcomer").db.view([&](View& view) {
      return std::ranges::distance(view.changes(issued, objects.file));
    });
  };
  const PageId chunk = page_with("the drawing");
  damage(chunk);
  EXPECT_THROW(count_changes(), Corrupt);
  damage(chunk);
  EXPECT_EQ(count_changes(), 0);
}

class SetAside : public W5 {
 protected:
  SetAside() {
    a.write({p, p2}, text);
    clean();
  }
};

TEST_F(SetAside, APageOutlastsCleaningAndRestartsAndIsPutBack) {
  erase_while_failing({page_of(p)}, [&] {
    EXPECT_THROW((void)truth(p), NotFound);
    EXPECT_FALSE(put_back());
    EXPECT_THAT(told, ElementsAre(HasSubstr("still cannot be read")));
    churn();
    EXPECT_THAT(aside(), ElementsAre(HasSubstr("still cannot be read")));
  });
  EXPECT_THAT(aside(), ElementsAre(HasSubstr("which can be read")));
  EXPECT_TRUE(put_back());
  EXPECT_THAT(told, ElementsAre(HasSubstr("2 objects")));
  expect_all_well();
  EXPECT_THAT(aside(), IsEmpty());
  EXPECT_EQ(truth(p), text);
  EXPECT_EQ(truth(p2), text);
}

TEST_F(SetAside, KC4OnlyAnAdministratorIsSentItsObjects) {
  erase_while_failing({page_of(p)});
  const auto bytes_sent_to = [&](const std::string& name) {
    const auto reply = RawClient(world, name).ask(protocol::AskAside{page_of(p)});
    return std::get<AsidePages>(reply).pages.at(0).objects.value().size();
  };
  EXPECT_GT(bytes_sent_to("operator"), 2 * text.size());
  EXPECT_EQ(bytes_sent_to("guest"), Page().size());
}

TEST_F(SetAside, ItIsKeptIfThePageReadsAgainBeforeTheEraseIsFolded) {
  erase_while_failing({page_of(p)}, [&] { server.stop(Crash::kill); });
  start_server();
  churn();
  EXPECT_TRUE(put_back());
  EXPECT_EQ(truth(p), text);
}

TEST_F(SetAside, WhatUsersHaveWrittenOrErasedSinceStays) {
  erase_while_failing({page_of(p)}, [&] {
    b.db.update([&](Transaction& txn) {
      for (const ObjectId id : {p, p2}) txn.create_at(id, bytes_of("again"));
    });
    churn();
    b.db.update([&](Transaction& txn) { txn.erase(p2); });
    restart_server();
  });
  EXPECT_TRUE(put_back());
  EXPECT_THAT(told, ElementsAre(HasSubstr("written since"), HasSubstr("erased since")));
  EXPECT_EQ(truth(p), "again");
  EXPECT_THROW((void)truth(p2), NotFound);
}

TEST_F(SetAside, WhatWasErasedWhileThePageWasDamagedStaysErased) {
  ASSERT_EQ(a.read(p2), text);
  damage(page_of(p));
  a.db.update([&](Transaction& txn) { txn.erase(p2); });
  clean();
  ASSERT_EQ(losses(true).size(), 1U);
  churn();
  // The remnant's own image was never flipped.
  auto& images = server.disk().contents("pages/images");
  for (std::size_t at = 0; at < images.size(); at += 64) {
    const bool remnant = load<std::uint64_t>(&images[at + 24]) >> 63 == 1;
    if (load<PageId>(&images[at + 12]) == page_of(p) && !remnant) images[at] ^= std::byte{1};
  }
  EXPECT_TRUE(put_back());
  EXPECT_EQ(truth(p), text);
  EXPECT_THROW((void)truth(p2), NotFound);
}

TEST_F(SetAside, APageThatIsErasedTwiceGetsBothBack) {
  erase_while_failing({page_of(p)});
  b.db.update([&](Transaction& txn) { txn.create_at(p2, bytes_of("again")); });
  clean();
  erase_while_failing({page_of(p)});
  EXPECT_TRUE(put_back());
  EXPECT_EQ(truth(p), text);
  EXPECT_EQ(truth(p2), "again");
}

TEST_F(SetAside, ADroppedFileStaysEmpty) {
  erase_while_failing({page_of(p)});
  b.db.update([&](Transaction& txn) { txn.drop_file("p"); });
  EXPECT_TRUE(put_back());
  EXPECT_THAT(told, ElementsAre(HasSubstr("the file does not exist")));
  EXPECT_THROW((void)truth(p), NotFound);
}

TEST_F(SetAside, GivingUpIsForGood) {
  erase_while_failing({page_of(p)});
  churn();
  const std::uint64_t before = status()["store"]["live_bytes"];
  order_giving_up();
  EXPECT_LT(status()["store"]["live_bytes"], before);
  for (int round = 0; round < 2; ++round, churn()) {
    restart_server();
    EXPECT_THAT(aside(), IsEmpty());
  }
  EXPECT_TRUE(put_back());
  EXPECT_THROW((void)truth(p), NotFound);
}

TEST_F(SetAside, OnlyPagesThatWereHandedOutCanBe) {
  const auto client = connect();
  EXPECT_THROW(lost::run_update(*client, /*trial=*/false,
                                [](auto& update) { update.erase(order_to_set_aside(1U << 30)); }),
               Misuse);
  EXPECT_THAT(aside(), IsEmpty());
}

// A file whose pages have been emptied, for the most part, and filled again.
class RefilledPages : public W5 {
 protected:
  RefilledPages() {
    const std::vector<ObjectId> first = fill("first");
    a.db.update([&](Transaction& txn) {
      for (std::size_t i = 0; i < first.size(); ++i) {
        if (i % 10 == 0) continue;
        txn.erase(first[i]);
        expected.erase(first[i]);
      }
    });
    clean();
    EXPECT_TRUE(refill(victim = page_of(first[40]), "second"));
    clean();
  }

  std::vector<ObjectId> fill(const std::string& word) {
    const std::string bytes = word + std::string(200, '.');
    const auto ids = Actor(world, word).db.update([&](Transaction& txn) {
      std::vector<ObjectId> made(200);
      for (ObjectId& id : made) id = txn.create(aged, bytes_of(bytes));
      return made;
    });
    for (const ObjectId id : ids) EXPECT_TRUE(expected.emplace(id, bytes).second);
    return ids;
  }

  // Says whether new objects came to lie on the page.
  bool refill(PageId page, const std::string& word) {
    for (int round = 0; round < 5; ++round, pass(1s)) {
      if (std::ranges::count(fill(word), page, page_of) > 0) return true;
    }
    return false;
  }

  std::map<ObjectId, std::string> scanned() {
    return Actor(world, "scanner").db.view([&](View& view) {
      std::map<ObjectId, std::string> all;
      for (const auto& [id, bytes] : view.scan(aged)) all.emplace(id, text_of(bytes));
      return all;
    });
  }

  const FileId aged = a.db.update([](Transaction& txn) { return txn.create_file("aged"); });
  std::map<ObjectId, std::string> expected;
  PageId victim = 0;
};

TEST_F(RefilledPages, ADamagedOneIsNeitherSkippedNorFilled) {
  a.db.update([&](Transaction& txn) {
    for (const auto& [id, bytes] : expected) {
      if (page_of(id) == victim && serial_of(id) >= fresh_serials) txn.erase(id);
    }
  });
  clean();
  damage(victim);
  pass(5s);
  EXPECT_THROW(scanned(), Corrupt);
  EXPECT_FALSE(refill(victim, "third"));
  EXPECT_THROW(scanned(), Corrupt);
  EXPECT_THAT(losses(false), ElementsAre(HasSubstr("file \"aged\"")));
}

TEST_F(RefilledPages, ObjectsOfEveryFillingArePutBackBesideLaterOnes) {
  erase_while_failing({victim}, [&] {
    clean();
    EXPECT_TRUE(refill(victim, "third"));
    EXPECT_LT(scanned().size(), expected.size());
  });
  EXPECT_TRUE(put_back());
  EXPECT_TRUE(scanned() == expected);
  fill("fourth");
  restart_server();
  EXPECT_TRUE(scanned() == expected);
  expect_all_well();
}

TEST_F(RefilledPages, AScanFindsWhatIsPutBackOnAPageThatItHadSkipped) {
  erase_while_failing({victim}, [&] {
    clean();
    pass(5s);
    EXPECT_LT(scanned().size(), expected.size());
  });
  EXPECT_TRUE(put_back());
  EXPECT_TRUE(scanned() == expected);
}

class W5Large : public W5 {
 protected:
  W5Large() {
    a.write({q}, large);
    clean();
    EXPECT_EQ(a.read(q), large);
    damage(page_with(large.substr(0, 100)));
  }
  std::string large = std::string(5000, 'L');
};

TEST_F(W5Large, APatchIsRefusedAndAWholeWriteMends) {
  const auto patch = [&](Transaction& txn) {
    (void)txn.read(q);
    txn.patch(q, 9, bytes_of("!"));
  };
  EXPECT_THROW(a.db.update(patch), Corrupt);
  large[9] = '!';
  a.db.update([&](Transaction& txn) {
    (void)txn.read(q);
    set(txn, q, large);
  });
  expect_all_well();
  EXPECT_EQ(truth(q), large);
}

TEST_F(W5Large, X2SoIsOneWhoseOwnPageHealsAfterTheSurvey) {
  damage(page_of(q));
  const auto heal = [&] { flip(page_of(q)); };
  EXPECT_THAT(losses(true, 2, heal),
              ElementsAre(HasSubstr(fmt::format("object {}", fmt::underlying(q)))));
  EXPECT_THROW((void)truth(q), NotFound);
  expect_all_well();
}

TEST_F(W5Large, TheObjectIsNamedAndErased) {
  EXPECT_THAT(losses(true), ElementsAre(HasSubstr(fmt::format("object {}", fmt::underlying(q)))));
  EXPECT_THROW((void)truth(q), NotFound);
  expect_all_well();
}

// Both objects have too many chunks for their stubs to list.
class LeftChunks : public W5 {
 protected:
  LeftChunks() {
    a.write({p}, doomed);
    a.write({q}, kept);
    clean();
  }

  // Of those that begin with a run of this letter.
  int chunks_of(char letter) {
    const auto client = connect();
    client::Work view(*client);
    client::PageScan scan(view, chunk_file);
    int count = 0;
    while (const auto step = scan.next()) {
      const auto chunk = step->page.find(chunk_serial);
      count += chunk && text_of(chunk->bytes).starts_with(std::string(100, letter)) ? 1 : 0;
    }
    return count;
  }

  static constexpr std::size_t size = (Stub::direct_chunks + 1) * api::Chunks::chunk_size;
  const std::string doomed = std::string(size, 'D');
  const std::string kept = std::string(size, 'K');
};

TEST_F(LeftChunks, BR2AnObjectIsNotErasedForAListThatTheSurveyCouldRead) {
  const auto pages_of = [&](ObjectId id, auto part) {
    const auto client = connect();
    client::Work view(*client);
    return std::invoke(part, api::Chunks(view, view.find(id)->bytes)).front();
  };
  const PageId list = pages_of(q, &api::Chunks::directory);
  damage(pages_of(p, &api::Chunks::pages));
  server.before_disk = [&](const auto& operation) { return reads_only(operation, list); };
  EXPECT_THROW(losses(true, 1, [] {}), Conflict);
  server.before_disk = nullptr;
  EXPECT_THAT(losses(true), ElementsAre(HasSubstr(fmt::format("object {}", fmt::underlying(p)))));
  EXPECT_TRUE(truth(q) == kept);
}

TEST_F(LeftChunks, AF2GoWithTheirLostStubAndNoOthersDo) {
  Upload upload = b.db.upload();
  const std::string sent(3 * limits::mib, 'U');
  upload.append(bytes_of(sent));
  damage(page_of(p));
  ASSERT_GT(chunks_of('D'), 0);
  EXPECT_EQ(losses(true).size(), 1U);
  EXPECT_FALSE(put_back());
  EXPECT_GT(chunks_of('D'), 0);
  order_giving_up();  // A restore of a later backup likewise has nothing set aside.
  EXPECT_TRUE(put_back());
  EXPECT_EQ(chunks_of('D'), 0);
  b.db.update([&](Transaction& txn) { txn.write(r, upload); });
  EXPECT_TRUE(truth(q) == kept && truth(r) == sent);
  expect_all_well();
}

TEST_F(LeftChunks, AF2OfADroppedFileAreErasedOnlyOnRequest) {
  damage(page_of(p));
  b.db.update([&](Transaction& txn) { txn.drop_file("p"); });
  EXPECT_THAT(losses(false), IsEmpty());
  ASSERT_GT(chunks_of('D'), 0);
  EXPECT_THAT(losses(true), IsEmpty());
  EXPECT_EQ(chunks_of('D'), 0);
  EXPECT_TRUE(truth(q) == kept);
}

TEST_F(LeftChunks, AF2StayWhileTheirStubMayBeReadAgain) {
  EXPECT_THAT(losses(true, 1, [&] { damage(page_of(p)); }), IsEmpty());
  flip(page_of(p));
  EXPECT_TRUE(truth(p) == doomed);
}

TEST_F(LeftChunks, AnObjectComesBackWhicheverOfItsPagesFailed) {
  const auto client = connect();
  const auto [list, chunk] = [&] {
    client::Work view(*client);
    const api::Chunks chunks(view, view.find(p)->bytes);
    return std::pair(chunks.directory().front(), chunks.pages().back());
  }();
  for (const auto& pages : {std::vector{page_of(p)}, {list}, {chunk}, {page_of(p), list, chunk}}) {
    erase_while_failing(pages, [&] {
      EXPECT_FALSE(put_back());
      EXPECT_THROW((void)truth(p), NotFound);
      EXPECT_THAT(losses(true), IsEmpty());
    });
    EXPECT_TRUE(put_back());
    EXPECT_TRUE(truth(p) == doomed);
    clean();
  }
}

TEST_F(LeftChunks, ThoseOfAnObjectThatIsNotWantedBackAreFreed) {
  erase_while_failing({page_with(std::string(100, 'D'))});
  b.db.update([&](Transaction& txn) { txn.create_at(p, bytes_of("again")); });
  EXPECT_TRUE(put_back());
  EXPECT_EQ(truth(p), "again");
  EXPECT_EQ(chunks_of('D'), 0);
}

class DamagedUpload : public W5 {
 protected:
  DamagedUpload() {
    upload.append(bytes_of(std::string(3 * limits::mib, 'U')));
    clean();
    damage(page_with(std::string(100, 'U')));
  }
  void publish() {
    a.db.update([&](Transaction& txn) { txn.write(q, upload); });
  }
  Upload upload = a.db.upload();
};

TEST_F(DamagedUpload, O4IsErasedWholeAndReplacesNothing) {
  EXPECT_THAT(losses(true), ElementsAre(HasSubstr("unfinished upload")));
  EXPECT_THROW(publish(), NotFound);
  EXPECT_EQ(truth(q), "0");
  expect_all_well();
}

TEST_F(DamagedUpload, X3IsNotPublishedOnceItsDamageIsKnown) {
  EXPECT_THAT(losses(false), ElementsAre(HasSubstr("unfinished upload")));
  EXPECT_THROW(publish(), Corrupt);
  EXPECT_EQ(truth(q), "0");
}

TEST_F(DamagedUpload, O4ThatIsPublishedDuringTheSurveyIsNamed) {
  bool published = false;
  std::vector<std::string> all;
  lost::find_losses(
      *connect(), /*erase=*/true,
      [&](auto, auto) {
        if (!std::exchange(published, true)) publish();
      },
      [&](auto& loss) { all.push_back(loss); });
  EXPECT_THAT(all, ElementsAre(HasSubstr(fmt::format("object {}", fmt::underlying(q)))));
  EXPECT_THROW((void)truth(q), NotFound);
  expect_all_well();
}

class W5Index : public W5 {
 protected:
  static constexpr int keys = 1500;
  static std::string key(int n) { return fmt::format("key-{:04}", n); }

  W5Index() {
    for (int from = 0; from < keys; from += 100) {
      a.db.update([&](Transaction& txn) {
        for (int n = from; n < from + 100; ++n) txn.bind(index, key(n), p);
      });
    }
    clean();
  }

  int keys_found() {
    return Actor(world, "counter").db.view([&](View& view) {
      int found = 0;
      for (int n = 0; n < keys; ++n) found += view.lookup(index, key(n)) ? 1 : 0;
      return found;
    });
  }

  const IndexId index = a.db.update([](Transaction& txn) { return txn.create_index("parts"); });
};

TEST_F(W5Index, ALostLeafCostsOnlyItsKeys) {
  const auto bind = [&](Transaction& txn) { txn.bind(index, key(keys - 1) + "a", q); };
  a.db.view([&](View& view) { ASSERT_TRUE(view.lookup(index, key(keys - 1))); });
  damage(page_with(key(keys - 1)));
  EXPECT_THROW(a.db.update(bind), Corrupt);
  EXPECT_THAT(losses(true), ElementsAre(HasSubstr("index \"parts\": keys from \"key-")));
  EXPECT_GT(keys_found(), keys * 2 / 3);
  a.db.update(bind);
  expect_all_well();
}

TEST_F(W5Index, KeysArePutBackUnlessUsersHaveChangedThem) {
  erase_while_failing({page_with(key(keys - 1))}, [&] {
    b.db.update([&](Transaction& txn) {
      for (const int n : {keys - 1, keys - 2}) txn.bind(index, key(n), q);
    });
    b.db.update([&](Transaction& txn) { txn.unbind(index, key(keys - 2)); });
    churn();
  });
  EXPECT_TRUE(put_back());
  EXPECT_EQ(keys_found(), keys - 1);
  b.db.view([&](View& view) {
    EXPECT_EQ(view.lookup(index, key(keys - 1)), q);
    EXPECT_EQ(view.lookup(index, key(keys - 2)), std::nullopt);
  });
}

TEST_F(W5Index, AKeyThatWasUnboundInAnotherLeafIsNotRevived) {
  erase_while_failing({page_with(key(keys - 1))});
  for (int round = 0; round < 20; ++round) {
    b.db.update([&](Transaction& txn) {
      for (int n = 0; n < 100; ++n) {
        txn.bind(index, fmt::format("{}-{}-{}", key(keys - 2), round, n), q);
      }
    });
  }
  b.db.update([&](Transaction& txn) { txn.bind(index, key(keys - 1), q); });
  b.db.update([&](Transaction& txn) { txn.unbind(index, key(keys - 1)); });
  EXPECT_FALSE(put_back());
  EXPECT_THAT(told, Contains(HasSubstr(key(keys - 1))));
  b.db.view([&](View& view) { EXPECT_EQ(view.lookup(index, key(keys - 1)), std::nullopt); });
}

class ThinnedIndex : public W5Index {
 protected:
  // Leaves one key in ten of these, so that their leaves are merged. Returns how many went.
  int thin_out(int from, int before) {
    return b.db.update([&](Transaction& txn) {
      int gone = 0;
      for (int n = from; n < before; ++n) {
        if (n % 10 == 0 || !txn.lookup(index, key(n))) continue;
        txn.unbind(index, key(n));
        ++gone;
      }
      return gone;
    });
  }

  std::vector<PageId> leaves() {
    const auto client = connect();
    client::Work view(*client);
    std::vector<PageId> pages;
    const tree::Tree tree(view, fmt::underlying(index));
    for (const auto& child : tree.path({}).back().branch.children()) pages.push_back(child.page);
    return pages;
  }
};

TEST_F(ThinnedIndex, MergesLeaveAloneALeafWhoseKeysMayBePutBack) {
  const std::vector<PageId> before = leaves();
  int gone = 0;
  erase_while_failing({before.at(before.size() / 2)}, [&] { gone = thin_out(0, keys); });
  EXPECT_LT(leaves().size(), before.size());
  EXPECT_TRUE(put_back()) << told.size() << " findings";
  EXPECT_EQ(keys_found(), keys - gone);
  gone += thin_out(0, keys);
  EXPECT_EQ(keys_found(), keys / 10);
  expect_all_well();
}

TEST_F(ThinnedIndex, AMergedLeafIsPutBackWithoutTheKeysThatWereUnbound) {
  const std::size_t before = leaves().size();
  const int gone = thin_out(0, keys * 2 / 3);
  clean();
  ASSERT_LT(leaves().size(), before);
  erase_while_failing({leaves().front()}, [&] { EXPECT_LT(keys_found(), keys - gone); });
  EXPECT_TRUE(put_back());
  EXPECT_EQ(keys_found(), keys - gone);
  expect_all_well();
}

TEST_F(ThinnedIndex, ALostRootCostsNoKeyAndRevivesNoMergedLeaf) {
  const int gone = thin_out(0, keys * 2 / 3);
  const std::vector<PageId> merged = leaves();
  clean();
  damage(static_cast<PageId>(index));
  EXPECT_THAT(losses(true), ElementsAre(HasSubstr("no key")));
  EXPECT_EQ(leaves(), merged);
  EXPECT_EQ(keys_found(), keys - gone);
  expect_all_well();
}

TEST_F(W5Index, AY3LossesAreListedWhileItIsWritten) {
  damage(page_with(key(keys - 1)));
  distance = 100ms;
  bool listed = false;
  auto writer = b.start([&] {
    Duration longest{};
    for (int n = 0; !listed; ++n, pass(100ms)) {
      const auto bind = [&](Transaction& txn) { txn.bind(index, key(0) + std::to_string(n), q); };
      const Duration took = timed([&] { b.db.update(bind); });
      if (n > 0) longest = std::max(longest, took);  // The first has to connect.
    }
    return longest;
  });
  std::vector<std::string> found;
  EXPECT_NO_THROW(found = losses(false));
  listed = true;
  EXPECT_LT(writer.get(), lease);
  EXPECT_THAT(found, ElementsAre(HasSubstr("index \"parts\": keys from \"key-")));
}

TEST_F(W5Index, ALostBranchCostsNoKey) {
  damage(static_cast<PageId>(index));
  EXPECT_THROW(keys_found(), Corrupt);
  EXPECT_THAT(losses(true), ElementsAre(HasSubstr("no key")));
  EXPECT_EQ(keys_found(), keys);
  expect_all_well();
}

// Beside the index, one with a drawn id, as after a restore.
class Catalogue : public W5Index {
 protected:
  // Returns its root.
  PageId make_drawn(IndexId id, const char* name, ObjectId keel) {
    api::Attempt attempt(connect(), client::Inheritance{});
    api::make_index_at(attempt.open(), id);
    api::assign_key(attempt.open(), api::roots::indexes, name, fmt::underlying(id));
    const PageId root = api::root_of(attempt.open().work, id);
    attempt.commit();
    a.db.update([&](Transaction& txn) { txn.bind(id, "keel", keel); });
    clean();
    return root;
  }

  PageId make_other() { return make_drawn(other, "other", q); }

  static std::string name_of(auto listing, auto id) {
    for (const auto& named : listing) {
      if (named.id == id) return std::string(named.key);
    }
    return {};
  }

  // Each file and index is used, and dropped by whatever name it has.
  void expect_all_usable(std::optional<ObjectId> keel) {
    expect_all_well();
    EXPECT_EQ(keys_found(), keys);
    Actor(world, "user").db.update([&](Transaction& txn) {
      EXPECT_EQ(txn.lookup(drawn, "keel"), keel);
      txn.bind(drawn, "stem", p);
      EXPECT_THROW(txn.lookup(IndexId{drawn_root}, "keel"), NotFound);
      EXPECT_EQ(get(txn, p), "0");
      txn.create(file, {});
      txn.drop_file(name_of(txn.files(), file));
      EXPECT_FALSE(txn.contains(p));
      for (const IndexId id : {index, drawn}) txn.drop_index(name_of(txn.indexes(), id));
    });
  }

  const IndexId drawn{api::least_drawn_index + 7};
  const IndexId other{api::least_drawn_index + 9};
  const PageId drawn_root = make_drawn(drawn, "drawn", p);
};

// Each bit of the parameter loses one page.
class ReturnedCatalogue : public Catalogue, public testing::WithParamInterface<int> {};

TEST_P(ReturnedCatalogue, IsAsItWas) {
  const auto listing = [&] {
    return Actor(world, "lister").db.view([](View& view) {
      std::set<std::pair<std::string, std::uint64_t>> all;
      for (const auto& named : view.files()) all.emplace(named.key, fmt::underlying(named.id));
      for (const auto& named : view.indexes()) all.emplace(named.key, fmt::underlying(named.id));
      return all;
    });
  };
  const auto before = listing();
  const std::array pages{api::roots::files + 1,
                         api::roots::file_ids + 1,
                         api::roots::indexes + 1,
                         api::roots::index_ids + 1,
                         drawn_root,
                         page_with("keel"),
                         page_of(p)};
  std::vector<PageId> failing;
  for (std::size_t bit = 0; bit < pages.size(); ++bit) {
    if ((GetParam() >> bit) % 2 == 1) failing.push_back(pages.at(bit));
  }
  erase_while_failing(failing);
  EXPECT_TRUE(put_back()) << testing::PrintToString(told);
  EXPECT_EQ(listing(), before);
  expect_all_usable(p);
}

INSTANTIATE_TEST_SUITE_P(Mixes, ReturnedCatalogue, testing::Range(1, 128));

TEST_F(Catalogue, WhatIsDroppedUnderItsStandInNameIsNotPutBack) {
  erase_while_failing({api::roots::files + 1, api::roots::file_ids + 1, api::roots::indexes + 1,
                       drawn_root, static_cast<PageId>(index)});
  b.db.update([&](Transaction& txn) {
    txn.drop_file(name_of(txn.files(), file));
    for (const IndexId id : {index, drawn}) txn.drop_index(name_of(txn.indexes(), id));
  });
  EXPECT_TRUE(put_back());
  b.db.view([&](View& view) {
    EXPECT_EQ(name_of(view.files(), file), "");
    for (const IndexId id : {index, drawn}) EXPECT_EQ(name_of(view.indexes(), id), "");
    EXPECT_TRUE(view.file("q"));
  });
}

TEST_F(Catalogue, O1TheListOfFilesIsRebuilt) {
  damage(api::roots::file_ids + 1);
  EXPECT_THAT(losses(true), ElementsAre(HasSubstr("no key")));
  expect_all_usable(p);
}

TEST_F(Catalogue, AU4AFileThatIsDroppedDuringTheSurveyStaysDropped) {
  for (int i = 0; i < 800; ++i) {  // So that its id is on another leaf.
    a.db.update([&](Transaction& txn) { txn.create_file(fmt::format("empty {}", i)); });
  }
  const FileId last = a.db.update([&](Transaction& txn) {
    const FileId made = txn.create_file("dropped");
    txn.create(made, {});
    return made;
  });
  clean();
  damage(api::roots::file_ids + 1);
  const auto drop = [&] { a.db.update([](Transaction& txn) { txn.drop_file("dropped"); }); };
  EXPECT_THAT(losses(true, 1, drop), ElementsAre(HasSubstr("no key")));
  EXPECT_EQ(a.db.view([&](View& view) { return name_of(view.files(), last); }), "");
  expect_all_usable(p);
}

TEST_F(Catalogue, AU4AFileThatCannotBeReadForAWhileIsNotTakenAsDropped) {
  const FileId its = a.db.view([&](View& view) { return view.file("q").value(); });
  for (const PageId root : {api::roots::files, api::roots::file_ids}) damage(root + 1);
  std::ignore = losses(true, 1, [&] { damage(page_of(q)); });
  damage(page_of(q));  // Flips the bit back.
  EXPECT_EQ(truth(q), "0");
  EXPECT_NE(a.db.view([&](View& view) { return name_of(view.files(), its); }), "");
}

TEST_F(Catalogue, O1WhatLosesItsNameIsGivenOne) {
  for (const PageId root : {api::roots::files, api::roots::indexes}) damage(root + 1);
  const std::vector<std::string> foreseen = losses(false);
  EXPECT_THAT(foreseen, Contains(HasSubstr(fmt::format("lost file {}", fmt::underlying(file)))));
  EXPECT_EQ(losses(true), foreseen);
  expect_all_usable(p);
}

TEST_F(Catalogue, ARevertGivesAFileThatLostItsNameNoSecondOne) {
  const Revision issued = a.db.create_revision("B");
  a.db.update([](Transaction& txn) { txn.create_file("later"); });
  clean();
  damage(api::roots::files + 1, a.db.revisions().at(0).commit);
  std::ignore = losses(true);
  EXPECT_THROW(a.db.update([&](Transaction& txn) { txn.revert("p", issued); }), AlreadyExists);
  a.db.update([&](Transaction& txn) {
    txn.drop_file(fmt::format("lost file {}", fmt::underlying(file)));
    txn.revert("p", issued);
  });
  EXPECT_EQ(a.db.view([&](View& view) { return name_of(view.files(), file); }), "p");
  EXPECT_EQ(truth(p), "0");
}

TEST_F(Catalogue, O1AFileInNoTreeIsFoundByItsObjects) {
  for (const PageId root : {api::roots::files, api::roots::file_ids}) damage(root + 1);
  EXPECT_THAT(losses(true), Contains(HasSubstr("lost file")));
  expect_all_usable(p);
}

TEST_F(Catalogue, AF1AnIndexThatLosesItsRootAndItsNameKeepsItsKeys) {
  for (const PageId page : {static_cast<PageId>(index), drawn_root, api::roots::indexes + 1}) {
    damage(page);
  }
  const auto named = [](IndexId id) {
    return HasSubstr(fmt::format("becomes \"lost index {}\"", fmt::underlying(id)));
  };
  EXPECT_THAT(losses(true),
              ElementsAre(HasSubstr("the names of indexes"), named(index), named(drawn)));
  expect_all_usable(p);
}

TEST_F(Catalogue, AF1OneOfWhichNoKeyIsLeftIsReported) {
  const PageId leaf = page_with("keel");
  for (const PageId page : {leaf, drawn_root, api::roots::indexes + 1}) damage(page);
  EXPECT_THAT(losses(true), Contains(HasSubstr("all keys of an index")));
  expect_all_well();
  EXPECT_EQ(keys_found(), keys);
}

TEST_F(Catalogue, O2TheRootOfADrawnIndexIsRebuilt) {
  damage(drawn_root);
  EXPECT_THAT(losses(true), ElementsAre(HasSubstr("no key")));
  expect_all_usable(p);
}

TEST_F(Catalogue, O2TheTableOfDrawnIdsIsRebuilt) {
  damage(api::roots::index_ids + 1);
  EXPECT_THAT(losses(true), ElementsAre(HasSubstr("no key")));
  expect_all_usable(p);
}

// With two, no name is left over that only one tree could have.
TEST_F(Catalogue, O2TheNotesAndTheTableEachRestoreTheOther) {
  const PageId other_root = make_other();
  const auto expect_mended = [&] {
    EXPECT_THAT(losses(true), ElementsAre(HasSubstr("no key")));
    Actor(world, "reader").db.view([&](View& view) {
      EXPECT_EQ(view.lookup(drawn, "keel"), p);
      EXPECT_EQ(view.lookup(other, "keel"), q);
    });
    clean();
  };
  for (const PageId page : {drawn_root, other_root}) damage(page);
  expect_mended();
  damage(api::roots::index_ids + 1);
  expect_mended();
}

TEST_F(Catalogue, O2LostKeysAreReportedUnderTheNameOfTheirIndex) {
  damage(page_with("keel"));
  EXPECT_THAT(losses(true), ElementsAre("index \"drawn\": keys from the start to the end"));
  expect_all_usable(std::nullopt);
}

TEST_F(Catalogue, O2ShortKeysOfOtherTreesAreNotTakenForItsOwn) {
  std::set<Serial> buckets;
  a.db.update([&](Transaction& txn) {
    for (int last = 0; last < 256; ++last) {
      const std::string key{'a', 'b', static_cast<char>(last)};
      txn.bind(drawn, key, p);
      buckets.insert(tree::Bucket::serial_for(drawn_root, key));
    }
  });
  ASSERT_THAT(buckets, Contains(tree::Bucket::serial_for(api::roots::index_ids, "abc")));
  clean();
  damage(api::roots::index_ids + 1);
  EXPECT_THAT(losses(true), ElementsAre(HasSubstr("no key")));
  expect_all_usable(p);
}

TEST_F(Catalogue, X1AnIndexThatIsMadeAfterTheSurveyIsLeftAlone) {
  damage(api::roots::file_ids + 1);
  const auto make = [&] {
    b.db.update([&](Transaction& txn) {
      for (int i = 0; i < 300; ++i) txn.bind(txn.create_index(std::to_string(i)), "keel", p);
    });
  };
  EXPECT_THAT(losses(true, 1, make), ElementsAre(HasSubstr("no key")));
  EXPECT_EQ(b.db.view([&](View& view) { return view.lookup(view.index("299").value(), "keel"); }),
            p);
}

TEST_F(Catalogue, AJ2AnIndexThatLosesItsRootAndItsDrawnIdKeepsItsKeys) {
  for (const PageId page : {drawn_root, api::roots::index_ids + 1}) damage(page);
  EXPECT_THAT(losses(true), ElementsAre(HasSubstr("no key")));
  expect_all_usable(p);
}

TEST_F(Catalogue, AU5LostKeysOfAnIndexWithNoNameGoByItsId) {
  for (const PageId page : {page_with("keel"), api::roots::indexes + 1}) damage(page);
  EXPECT_THAT(losses(true), Contains(fmt::format("index {}: keys from the start to the end",
                                                 fmt::underlying(drawn))));
  expect_all_usable(std::nullopt);
}

TEST_F(Catalogue, AU5ThoseOfOneThatFindsItsNameAgainGoByThat) {
  a.db.update([&](Transaction& txn) {
    for (int n = 0; n < 1000; ++n) txn.bind(drawn, fmt::format("plank-{:04}", n), p);
  });
  clean();
  for (const PageId page : {page_with("plank-0999"), drawn_root, api::roots::index_ids + 1}) {
    damage(page);
  }
  EXPECT_THAT(losses(true), ElementsAre(HasSubstr("index \"drawn\": keys from \"plank-")));
  expect_all_usable(p);
}

TEST_F(Catalogue, O2OneThatLosesItsLeafTooIsNamedAndEmptied) {
  const PageId leaf = page_with("keel");
  for (const PageId page : {leaf, drawn_root, api::roots::index_ids + 1}) damage(page);
  EXPECT_THAT(losses(true), ElementsAre("index \"drawn\": all keys"));
  expect_all_usable(std::nullopt);
}

TEST_F(Catalogue, AJ2TreesThatFitSeveralNamesGetNewOnes) {
  const PageId other_root = make_other();
  for (const PageId page : {other_root, drawn_root, api::roots::index_ids + 1}) damage(page);
  EXPECT_THAT(losses(true), ElementsAre(HasSubstr("all keys"), HasSubstr("all keys"),
                                        HasSubstr("lost index"), HasSubstr("lost index")));
  b.db.view([&](View& view) {
    const auto keel_of = [&](PageId root) {
      return view.lookup(view.index(fmt::format("lost index {}", root)).value(), "keel");
    };
    EXPECT_EQ(keel_of(drawn_root), p);
    EXPECT_EQ(keel_of(other_root), q);
  });
}

// Two indexes and the names of objects, with the same keys. Those are so long that each tree has
// four levels. Some leaves are empty, and some still have their keys in their donors.
class LostNodes : public W5, public testing::WithParamInterface<int> {
 protected:
  struct Node {
    PageId page = 0;
    unsigned level = 0;
  };
  using Keys = std::set<std::string>;
  static constexpr int keys = 500;
  static std::string key(int n) { return fmt::format("{:x>1000}{:04}", "", n); }

  LostNodes() {
    for (const PageId root : roots) {
      change(root, [&](const tree::Tree& tree, tree::Editor& editor) {
        for (int n = 0; n < keys; ++n) editor.assign(tree, key(n), root);
        for (int n = 200; n < 270; ++n) editor.erase(tree, key(n));
      });
      change(root, [&](const tree::Tree& tree, tree::Editor&) {
        for (int n = 3; n < keys; n += 37) {
          const std::array cuts{key(n), key(n + 1)};
          const auto whole = tree.whole_leaf(cuts[0]);
          if (whole.leaf.bounds.low == cuts[0] || !whole.leaf.bounds.covers(cuts[1])) continue;
          tree::divide(tree, whole.leaf, std::array<tree::Key, 2>{cuts[0], cuts[1]});
        }
      });
    }
    clean();
  }

  void change(PageId root, auto how) {
    const auto client = connect();
    client::Work update(*client, client::Inheritance{});
    tree::Editor editor(/*beside_others=*/false);
    how(tree::Tree(update, root), editor);
    update.commit();
  }

  static std::vector<Node> nodes_of(client::Work& view, PageId root) {
    std::vector<Node> nodes{{root, 1}};
    for (std::size_t i = 0; i < nodes.size() && nodes[i].level > 0; ++i) {
      const tree::Branch branch(
          view.find(object_id(nodes[i].page, tree::branch_serial)).value().bytes);
      nodes[i].level = branch.level();
      for (const auto& child : branch.children()) nodes.push_back({child.page, branch.level() - 1});
    }
    return nodes;
  }

  static Keys keys_on(client::Work& view, PageId id) {
    const Page page = view.read_page(id);
    std::vector<tree::Item> items;
    tree::collect(page, {}, items);
    Keys all;
    for (const tree::Item& item : items) all.emplace(item.key);
    return all;
  }

  // A scan and lookups agree, and no key is stored twice or out of reach.
  void expect_keys(PageId root, const Keys& expected) {
    const auto client = connect();
    client::Work view(*client);
    const tree::Tree tree(view, root);
    Keys scanned;
    tree::Cursor cursor(tree, {}, std::nullopt);
    while (const tree::Item* item = cursor.next()) scanned.emplace(item->key);
    EXPECT_TRUE(scanned == expected) << scanned.size() << " keys of " << expected.size();
    for (int n = 0; n < keys; ++n) {
      ASSERT_EQ(tree.find(key(n)).value_or(0), expected.contains(key(n)) ? root : 0) << n;
    }
    std::size_t stored = 0;
    for (const Node& node : nodes_of(view, root)) stored += keys_on(view, node.page).size();
    EXPECT_EQ(stored, expected.size());
  }

  bool is_reported(PageId root, const std::string& key, std::span<const std::string> report) {
    const char* title = root == roots[0] ? "index \"one\"" : "index \"two\"";
    if (root == api::roots::names) title = "the names of objects";
    return std::ranges::any_of(report, [&](std::string_view line) {
      if (!line.starts_with(title) && !line.starts_with(fmt::format("index {}:", root)))
        return false;
      const std::size_t from = line.find("keys from ");
      if (from == std::string_view::npos) return false;
      const std::size_t to = line.find(" to ", from);
      const auto bound = [](std::string_view text) {
        return text.starts_with('"') ? text.substr(1, text.size() - 2) : std::string_view();
      };
      return tree::Bounds{bound(line.substr(from + 10, to - from - 10)), bound(line.substr(to + 4))}
          .covers(key);
    });
  }

  PageId make_index(const char* name) {
    return fmt::underlying(a.db.update([&](Transaction& txn) { return txn.create_index(name); }));
  }

  const std::array<PageId, 3> roots{make_index("one"), make_index("two"), api::roots::names};
};

// The digits of the parameter choose what share of each level is lost, and whether the names are.
TEST_P(LostNodes, AJ1AJ5CostOnlyTheKeysOnTheirOwnPages) {
  const int digits = GetParam();
  const std::array<int, 4> percent{digits % 2 * 15, digits / 2 % 3 * 50, digits / 6 % 3 * 50,
                                   digits / 18 % 2 * 100};
  std::mt19937 random(digits);
  std::vector<PageId> doomed;
  if (digits % 5 < 2) doomed.push_back(api::roots::indexes + 1);
  std::map<PageId, Keys> kept;
  std::map<PageId, Keys> lost;
  {
    const auto client = connect();
    client::Work view(*client);
    for (const PageId root : roots) {
      const std::vector<Node> nodes = nodes_of(view, root);
      ASSERT_EQ(nodes.front().level, 3U);
      for (const Node& node : nodes) {
        const bool dooms = std::cmp_less(random() % 100, percent.at(node.level));
        if (dooms) doomed.push_back(node.page);
        (dooms ? lost : kept)[root].merge(keys_on(view, node.page));
      }
    }
  }
  server.stop(Crash::kill);
  for (const PageId page : doomed) flip(page);
  start_server();

  const std::vector<std::string> report = losses(true);
  EXPECT_THAT(losses(false), IsEmpty());
  for (const PageId root : roots) {
    for (const std::string& key : lost[root]) {
      EXPECT_TRUE(is_reported(root, key, report)) << root << ": " << key.substr(1000);
    }
    expect_keys(root, kept[root]);
    change(root, [&](const tree::Tree& tree, tree::Editor& editor) {
      for (int n = 0; n < keys; ++n) editor.assign(tree, *kept[root].insert(key(n)).first, root);
    });
    expect_keys(root, kept[root]);
  }
}

TEST_P(LostNodes, AreAllPutBack) {
  std::mt19937 random(GetParam());
  std::vector<PageId> doomed{roots[0]};
  if (GetParam() % 3 == 0) doomed.push_back(api::roots::indexes + 1);
  std::map<PageId, Keys> all;
  {
    const auto client = connect();
    client::Work view(*client);
    for (const PageId root : roots) {
      for (const Node& node : nodes_of(view, root)) {
        if (std::cmp_less(random() % 35, GetParam())) doomed.push_back(node.page);
        all[root].merge(keys_on(view, node.page));
      }
    }
  }
  erase_while_failing(doomed);
  EXPECT_TRUE(put_back());
  for (const PageId root : roots) expect_keys(root, all[root]);
}

class WholeLostIndex : public LostNodes {
 protected:
  // Its name, and then its nodes. The last is a leaf.
  std::vector<PageId> pages() {
    const auto client = connect();
    client::Work view(*client);
    std::vector<PageId> found{api::roots::indexes + 1};
    for (const Node& node : nodes_of(view, roots[0])) found.push_back(node.page);
    std::ranges::stable_partition(found.begin() + 1, found.end(),
                                  [&](PageId page) { return keys_on(view, page).empty(); });
    return found;
  }

  Keys keys_on_all(const std::vector<PageId>& pages) {
    const auto client = connect();
    client::Work view(*client);
    Keys all;
    for (const PageId page : pages) {
      if (page >= system_pages) all.merge(keys_on(view, page));
    }
    return all;
  }

  void bind_and_unbind(const std::string& key) {
    const auto id = static_cast<IndexId>(roots[0]);
    b.db.update([&](Transaction& txn) { txn.bind(id, key, q); });
    b.db.update([&](Transaction& txn) { txn.unbind(id, key); });
  }
};

TEST_F(WholeLostIndex, ComesBackInStages) {
  const std::vector<PageId> doomed = pages();
  Keys all = keys_on_all(doomed);
  const std::string unwanted = *keys_on_all({doomed.back()}).begin();
  erase_while_failing(doomed);
  flip(doomed.back());
  EXPECT_FALSE(put_back());
  bind_and_unbind(unwanted);
  flip(doomed.back());
  EXPECT_TRUE(put_back()) << testing::PrintToString(told);
  all.erase(unwanted);
  expect_keys(roots[0], all);
}

TEST_F(WholeLostIndex, AKeyThatWasUnboundAfterAnEarlierLossIsNotRevived) {
  const PageId leaf = pages().back();
  const std::string unwanted = *keys_on_all({leaf}).begin();
  erase_while_failing({leaf});
  bind_and_unbind(unwanted);
  churn();
  erase_while_failing(pages());
  std::ignore = put_back();
  b.db.view([&](View& view) {
    EXPECT_EQ(view.lookup(static_cast<IndexId>(roots[0]), unwanted), std::nullopt);
  });
}

INSTANTIATE_TEST_SUITE_P(Mixes, LostNodes, testing::Range(1, 36));

}  // namespace
}  // namespace strake::sim
