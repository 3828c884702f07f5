// What a reply to a fetch holds, and what it leaves out.
#include "coherence/copy_table.hpp"
#include "rules/raw_client.hpp"
#include "rules/stage.hpp"

namespace strake::sim {
namespace {

using protocol::Base;
using protocol::PageReply;
using protocol::Standing;
using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;
using testing::IsEmpty;

ObjectSet only(ObjectId id) { return ObjectSet(serial_of(id)); }

class Gathering : public Stage {
 protected:
  Gathering() : Stage({.store = roomy()}) {}

  // Anchors a view of the raw client's.
  protocol::Key open_view() {
    raw->ask(protocol::Ping{}, {.anchored = {++last_key_}});
    return last_key_;
  }
  protocol::Pages pages_of(protocol::Fetch fetch) {
    if (fetch.key == 0) fetch.key = open_view();
    return std::get<protocol::Pages>(raw->ask(std::move(fetch)));
  }
  // For a whole copy of p's page as of that commit.
  PageReply refresh(CommitNumber since, protocol::Fetch fetch = {}) {
    fetch.pages = {{.page = page_of(p), .base = Base{since, ObjectSet::all()}}};
    return pages_of(std::move(fetch)).pages.at(0);
  }
  CommitNumber newest() { return server.store().newest().commit(); }

  void clear(PageId page) {
    RawClient clearer(world, "clearer");
    RedoBuilder redo;
    redo.clear(page);
    const protocol::Reply reply =
        clearer.ask(protocol::Commit{1, 1, redo.finish()}, {.begun = {{.key = 1}}});
    ASSERT_TRUE(std::holds_alternative<protocol::Committed>(reply));
  }

  // Takes all redo so far into images.
  void fold() {
    const CommitNumber written = newest();
    while (server.store().status().checkpoint < written) c.write({r}, std::string(1500, 'r'));
  }
  // Leaves the server only the images. It reads those that it can as it starts.
  void restart_after(const Action& mishap) {
    fold();
    server.stop(Crash::kill);
    mishap();
    start_server();
    pass(1s);
    raw.emplace(world, "raw");
  }
  // Flips a bit in every image of the page.
  void rot(PageId page) {
    auto& images = server.disk().contents("pages/images");
    for (std::size_t at = 0; at < images.size(); at += 64) {
      if (load<PageId>(&images[at + 12]) == page) images[at] ^= std::byte{1};
    }
  }

  // The pages of a large object's chunks.
  std::vector<protocol::PageRequest> chunks(std::size_t count) {
    b.write({q}, std::string(count * limits::stored_object, 'm'));
    const auto list = raw->ask(protocol::ListPages{open_view(), chunk_file});
    std::vector<protocol::PageRequest> requests;
    for (const PageRun run : std::get<protocol::PageList>(list).runs) {
      for (PageId i = 0; i < run.count; ++i) requests.push_back({run.first + i});
    }
    return requests;
  }

  std::optional<RawClient> raw{std::in_place, world, "raw"};

 private:
  static StoreOptions roomy() {
    StoreOptions options = StoreOptions::tiny();
    options.memory_bytes = 256 * limits::mib;
    return options;
  }

  protocol::Key last_key_ = 0;
};

TEST_F(Gathering, ACopyIsSentOnlyWhatChangedSinceItsBase) {
  b.write({p2}, "1");
  const CommitNumber before = newest();
  b.write({p}, "1");
  const PageReply reply = refresh(before);
  EXPECT_EQ(reply.changed, only(p));
  EXPECT_EQ(reply.covers, only(p));
  EXPECT_EQ(text_of(reply.content.find(serial_of(p)).value().bytes), "1");
}

TEST_F(Gathering, AViewIsNotToldOfChangesAfterItsState) {
  const CommitNumber before = newest();
  b.write({p}, "1");
  const protocol::Key view = open_view();
  b.write({p2}, "1");
  EXPECT_EQ(refresh(before, {.key = view}).changed, only(p));
}

TEST_F(Gathering, ChangesThatHaveBeenFoldedAreNotForgotten) {
  const CommitNumber before = newest();
  b.write({p}, "1");
  fold();
  b.write({p2}, "1");
  const PageReply reply = refresh(before);
  EXPECT_TRUE(reply.changed.value().contains(serial_of(p)));
  EXPECT_EQ(reply.content.count(), 2U);
}

TEST_F(Gathering, ABulkReaderGetsAllOfAPageThatHasChanged) {
  const CommitNumber before = newest();
  EXPECT_TRUE(refresh(before, {.bulk = true}).covers.empty());
  b.write({p}, "1");
  EXPECT_TRUE(refresh(before, {.bulk = true}).covers.is_all());
}

TEST_F(Gathering, AClearOutdatesAllOfABase) {
  const CommitNumber before = newest();
  clear(page_of(p));
  EXPECT_TRUE(refresh(before).changed.value().is_all());
}

TEST_F(Gathering, AClearOutdatesAllOfATrackedCopy) {
  a.retain({p, p2});
  clear(page_of(p));
  a.exchange();
  a.db.view([&](View& view) { EXPECT_FALSE(view.contains(p2)); });
}

TEST_F(Gathering, AClearOverwritesAReadThatWasNotYetDisclosed) {
  a.retain({p2, q});
  a.isolate();
  Transaction txn = a.db.begin();
  set(txn, q, "copy of " + get(txn, p2));
  auto commit = a.start_commit(txn);
  clear(page_of(p));
  a.rejoin();
  EXPECT_TRUE(commit.conflicts());
}

TEST_F(Gathering, AWithheldPageSaysNothingOfItself) {
  const protocol::Pages reply = pages_of({.pages = chunks(16)});
  EXPECT_NE(reply.pages.front().standing, Standing::withheld);
  EXPECT_EQ(reply.pages.back().standing, Standing::withheld);
  EXPECT_TRUE(reply.pages.back().covers.empty());
}

TEST_F(Gathering, UpkeepIsBoundedInBytes) {
  const protocol::Pages reply = pages_of({.upkeep = chunks(16)});
  EXPECT_GT(encoded_size(reply), limits::stored_object);
  EXPECT_LT(encoded_size(reply), limits::reply_bytes);
}

// Each entry takes no room in the reply, but has the server build the page once more.
TEST_F(Gathering, SoAreThePagesThatUpkeepLooksAt) {
  ASSERT_EQ(a.read(p), "0");
  const std::string bytes(2000, 'x');
  RedoBuilder redo;
  for (Serial serial = 500; serial < 600; ++serial) {
    redo.put(object_id(page_of(p), serial), Kind::plain, bytes_of(bytes));
  }
  ASSERT_TRUE(std::holds_alternative<protocol::Committed>(
      raw->ask(protocol::Commit{100, 1, redo.finish()}, {.begun = {{.key = 100}}})));
  const protocol::PageRequest absent{page_of(p), ObjectSet(Serial{900}), true};
  const protocol::Pages reply =
      pages_of({.bulk = true, .upkeep = std::vector(limits::upkeep_per_fetch, absent)});
  std::size_t looked_at = 0;
  for (const PageReply& page : reply.upkeep) looked_at += page.size;
  EXPECT_GT(looked_at, 0U);
  EXPECT_LT(looked_at, 17 * limits::mib);

  for (const bool on_disk : {false, true}) {  // And those that it names.
    if (on_disk) restart_after([] {});
    const protocol::Pages named =
        pages_of({.bulk = true, .pages = std::vector(limits::pages_per_fetch, absent)});
    looked_at = 0;
    for (const PageReply& page : named.pages) looked_at += page.size;
    EXPECT_GT(looked_at, 0U);
    EXPECT_LT(looked_at, 17 * limits::mib);
    EXPECT_EQ(named.pages.back().standing, Standing::withheld);
  }

  // Nor may they pass the room that all replies share, which each gives back.
  server.options.core.waiting_image_bytes = 4 * limits::mib;
  restart_after([] {});
  for (int i = 0; i < 3; ++i) {
    const protocol::Pages named =
        pages_of({.bulk = true, .pages = std::vector(limits::pages_per_fetch, absent)});
    looked_at = 0;
    for (const PageReply& page : named.pages) looked_at += page.size;
    EXPECT_GT(looked_at, 3 * limits::mib);
    EXPECT_LT(looked_at, 5 * limits::mib);
    std::ignore = truth(p);  // It is in memory from now on.
  }
}

TEST_F(Gathering, ADamagedPageIsLeftOutOfWhatIsReached) {
  restart_after([&] { rot(page_of(p)); });
  const protocol::Pages reply = pages_of({.reach_bytes = 4096, .leads = {{p}, {q}}});
  EXPECT_THAT(reply.reached, ElementsAre(Field(&PageReply::page, page_of(q))));
}

TEST_F(Gathering, WhatIsLeftOfADamagedPageComesWholeAndIsNotTracked) {
  restart_after([&] { rot(page_of(p)); });
  const PageReply reply = pages_of({.pages = {{page_of(p), only(p), true}}}).pages.at(0);
  EXPECT_FALSE(reply.content.whole());
  EXPECT_TRUE(reply.covers.is_all());
  EXPECT_EQ(reply.standing, Standing::untracked);
}

TEST_F(Gathering, AnOutageFailsNamedPagesForNowAndIsMetOnlyOnceByAHint) {
  std::size_t reads = 0;
  restart_after([&] {
    server.before_disk = [&](const SimDisk::Operation& operation) {
      if (operation.name != "pages/images") return false;
      reads += operation.reads.size();
      return operation.kind == SimDisk::Operation::Kind::read;
    };
  });
  reads = 0;
  protocol::Fetch named{.key = open_view()};
  protocol::Fetch hint{.reach_bytes = 4096};
  for (const ObjectId id : objects.many) {
    named.pages.push_back({page_of(id)});
    hint.leads.push_back({id});
  }
  EXPECT_EQ(cause_of(raw->ask(named)), protocol::Cause::unavailable);
  const std::size_t for_one_try = std::exchange(reads, 0);
  EXPECT_THAT(pages_of(hint).reached, IsEmpty());
  EXPECT_LE(reads, for_one_try);
  resume_disk();
}

TEST_F(Gathering, OnlyABackupsScanChecksTheStoredImagesOfCachedPages) {
  fold();
  ASSERT_EQ(a.read(p), "0");
  rot(page_of(p));
  const protocol::Fetch scan{.key = open_view(), .bulk = true, .pages = {{page_of(p)}}};
  EXPECT_TRUE(pages_of(scan).pages.at(0).content.whole());
  EXPECT_EQ(server.store().status().damage, "");
  raw->ask(protocol::AskInventory{.key = scan.key, .credentials = true});
  EXPECT_TRUE(pages_of(scan).pages.at(0).content.whole());
  EXPECT_THAT(server.store().status().damage, HasSubstr("damaged"));
}

// A session that has more than a few views and requests, as a scan does, is served by the core.
TEST_F(Gathering, ABackupsScanChecksThemTooWhenItsSessionIsBusy) {
  fold();
  ASSERT_EQ(a.read(p), "0");
  rot(page_of(p));
  for (int i = 0; i < 8; ++i) open_view();
  const protocol::Fetch scan{.key = open_view(), .bulk = true, .pages = {{page_of(p)}}};
  raw->ask(protocol::AskInventory{.key = scan.key, .credentials = true});
  EXPECT_EQ(server.store().status().damage, "");
  EXPECT_TRUE(pages_of(scan).pages.at(0).content.whole());
  EXPECT_THAT(server.store().status().damage, HasSubstr("damaged"));
}

TEST_F(Gathering, AChainOnASlowDiskIsCutShortInTime) {
  const ObjectId head = b.db.update([](Transaction& txn) {
    const FileId links = txn.create_file("links");
    std::array<ObjectId, 500> link{};
    for (int i = 0; i < 2000; ++i) link[0] = txn.create(links, std::as_bytes(std::span(link)));
    return link[0];
  });
  server.options.store.memory_bytes = StoreOptions::tiny().memory_bytes;
  const auto turns = std::make_shared<std::vector<std::size_t>>();
  server.options.turn_at_disk = [turns](const auto& read, std::span<const PageId> pages) {
    turns->push_back(pages.size());
    read();
  };
  restart_after([] {});
  server.before_disk = [&](const SimDisk::Operation& operation) {
    if (operation.kind == SimDisk::Operation::Kind::read) pass(45ms);
    return false;
  };
  protocol::Pages reply;
  const protocol::Fetch hint{.reach_bytes = limits::follow_bytes, .leads = {{head, 2000}}};
  EXPECT_LT(timed([&] { reply = pages_of(hint); }), 10s);
  EXPECT_TRUE(reply.cut_short);
  EXPECT_GT(reply.reached.size(), 60U);
  // Timed together, its waits would pass for one slow read, to which scans give way.
  EXPECT_THAT(*turns, testing::AllOf(testing::SizeIs(testing::Gt(60U)), testing::Each(1U)));
}

TEST_F(Gathering, ANoticeOfManyScatteredObjectsToManyHoldersNamesTheWholePage) {
  coherence::VisibleState visible;
  visible.advance(server.store().newest(), {});
  coherence::RedoWish none;
  coherence::Mailbox mailbox(visible, {.unseen_changes = 8}, {});
  PageRedo redo{.page = page_of(p)};
  for (Serial serial = 0; serial < 1000; ++serial) redo.objects.add(2 * serial);
  const coherence::Mailbox::Notice notice{.redo = &redo, .holders = 1000};
  EXPECT_EQ(mailbox.post_notices({&notice, 1}, 1, newest()), 0U);
  EXPECT_TRUE(mailbox.compose(0, none).value().notices.changes.at(0).objects.is_all());
}

TEST_F(Gathering, ACoarseNoticeSpeaksOfJustItsPages) {
  coherence::VisibleState visible;
  visible.advance(server.store().newest(), {});
  coherence::RedoWish none;
  coherence::Mailbox mailbox(visible, {}, {});
  mailbox.post_changes(640, 0b1010, newest());
  using Reads = std::vector<protocol::PageObjects>;
  EXPECT_EQ(mailbox.overwritten(Reads{{640, ObjectSet(7)}, {642, ObjectSet(7)}}), std::nullopt);
  EXPECT_EQ(mailbox.overwritten(Reads{{643, ObjectSet(7)}}), object_id(643, 7));
  EXPECT_THAT(
      mailbox.compose(0, none).value().notices.changes,
      ElementsAre(Field(&protocol::Change::page, 641), Field(&protocol::Change::page, 643)));
}

}  // namespace
}  // namespace strake::sim
