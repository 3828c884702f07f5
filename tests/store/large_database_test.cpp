// What a database needs once it is too large to go through at once.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "store/disk/joined_reads.hpp"
#include "store/rig.hpp"

namespace strake::test {
namespace {

using namespace std::chrono_literals;

// A page in each of many extents, none of them in memory.
class StoreOfManyExtents : public testing::Test {
 protected:
  using Operation = SimDisk::Operation;
  static constexpr PageId extents = 600;  // Their rows take several frames of the journal.

  static StoreOptions options() {
    StoreOptions options = StoreOptions::tiny();
    options.scrub_period = 1h;
    options.extents_per_draft = 100;
    options.rest_between_drafts = 1s;
    return options;
  }
  static PageId page_in(PageId extent) { return extent * extent_pages + extent * 7 % extent_pages; }
  static std::string text_in(PageId extent) { return fmt::format("<{}>{:.<600}", extent, ""); }

  StoreOfManyExtents() {
    for (PageId extent = 0; extent < extents; ++extent) put(extent, text_in(extent));
    retire_log();
    rig.reopen();
    rig.idle();
  }

  void put(PageId extent, const std::string& text) {
    EXPECT_EQ(rig.commit(Rig::put(object_id(page_in(extent), 0), text)), Admission::granted);
    rig.store->maintain();
  }
  // Afterwards only the checkpoint knows of what has been written.
  void retire_log() {
    const CommitNumber last = rig.acknowledged();
    while (rig.store->status().checkpoint <= last) put(0, std::string(6000, 'f'));
    rig.idle();
  }
  void pass(Duration time) {
    for (; time > 0s; time -= 250ms) {
      rig.disk.set_now(rig.disk.now() + 250ms);
      rig.store->maintain();
    }
  }
  void rot(PageId extent) {
    const std::string text = text_in(extent);
    auto& images = rig.disk.contents("pages/images");
    while (const auto found = std::ranges::search(images, std::as_bytes(std::span(text)))) {
      found.front() = std::byte{'?'};
    }
  }
  [[nodiscard]] std::string journal() {
    for (const std::string& name : rig.disk.list("state")) {
      if (name.starts_with("state/journal-")) return name;
    }
    return {};
  }
  // Leaves a frame of it in the spare, and half of the extents still to come.
  void begin_whole_checkpoint() {
    rig.disk.set_now(rig.disk.now() + 1h);
    pass(3s);
  }

  Rig rig{1, options()};
};

TEST_F(StoreOfManyExtents, AWholeCheckpointIsWrittenALittleAtATime) {
  const std::string before = journal();
  std::set<Time> times;
  rig.disk.before = [&](const Operation& operation) {
    if (operation.kind == Operation::Kind::write && operation.name == "state/spare") {
      EXPECT_TRUE(times.insert(rig.disk.steady_now()).second);
    }
    return false;
  };
  begin_whole_checkpoint();
  EXPECT_EQ(journal(), before);
  pass(4s);
  EXPECT_NE(journal(), before);
  EXPECT_EQ(times.size(), 3);
  rig.disk.before = nullptr;
  rig.restart();
}

TEST_F(StoreOfManyExtents, TheLogIsFreedDuringAWholeCheckpointWhichThenHasThoseChanges) {
  const std::string before = journal();
  begin_whole_checkpoint();
  put(5, "its row has been copied");
  put(extents - 5, "its row has not");
  put(extents + 5, "its extent is new");
  retire_log();
  ASSERT_EQ(journal(), before);
  pass(4s);
  ASSERT_NE(journal(), before);
  rig.restart();
}

TEST_F(StoreOfManyExtents, APowerLossDuringAWholeCheckpointLeavesNothingForTheNext) {
  const std::string before = journal();
  begin_whole_checkpoint();
  put(5, "since the first draft");
  retire_log();
  rig.restart();
  begin_whole_checkpoint();
  pass(4s);
  ASSERT_NE(journal(), before);
  rig.restart();
}

TEST_F(StoreOfManyExtents, RotInTheJournalIsGoneAfterAPeriod) {
  rig.disk.contents(journal()).at(100) ^= std::byte{1};
  EXPECT_THROW(Store::verify(rig.disk, [](auto...) {}), Corrupt);
  pass(61min);
  rig.restart();
}

TEST_F(StoreOfManyExtents, TheScrubFindsRotInPagesThatNobodyReads) {
  const std::array<PageId, 3> rotten{1, 300, extents - 1};
  for (const PageId extent : rotten) rot(extent);
  pass(30min);
  EXPECT_EQ(rig.store->status().scrubbed_pages, extents / 2);
  pass(30min);
  for (const PageId extent : rotten) EXPECT_TRUE(rig.store->is_damaged(page_in(extent))) << extent;
  EXPECT_THAT(rig.store->status().damage, testing::HasSubstr("3 pages are damaged"));
}

TEST_F(StoreOfManyExtents, TheScrubGetsRoundThoughTheServerKeepsRestarting) {
  rot(extents - 20);
  for (int run = 0; run < 6; ++run) {
    rig.reopen();
    pass(10min);
  }
  EXPECT_TRUE(rig.store->is_damaged(page_in(extents - 20)));
}

TEST_F(StoreOfManyExtents, TheScrubHasRotMendedFromMemory) {
  rig.options.memory_bytes = 64 << 20;
  rig.reopen();
  std::ignore = rig.store->read(page_in(7), rig.store->newest(), false);
  rot(7);
  pass(1h);
  EXPECT_EQ(rig.store->status().damage, "");
  rig.restart();
}

TEST_F(StoreOfManyExtents, TheScrubTakesNoOutageForRot) {
  rig.disk.before = [](const Operation& operation) {
    return operation.kind == Operation::Kind::read && operation.name == "pages/images";
  };
  pass(10min);
  EXPECT_GT(rig.store->status().scrubbed_pages, 0);
  EXPECT_EQ(rig.store->status().damage, "");
}

TEST_F(StoreOfManyExtents, VerifyNamesTheFirstDamageOnAnyNumberOfThreads) {
  EXPECT_EQ(Store::verify(rig.disk, [](auto...) {}, 8), rig.acknowledged());
  for (const PageId extent : {extents - 1, 202U, 201U, 200U}) {
    rot(extent);
    const std::string name = fmt::format("page {} ", page_in(extent));
    for (const std::size_t threads : {1, 8}) {
      EXPECT_THAT([&] { Store::verify(rig.disk, [](auto...) {}, threads); },
                  testing::ThrowsMessage<Corrupt>(testing::HasSubstr(name)));
    }
  }
}

class StoreImport : public testing::Test {
 protected:
  StoreImport() {
    rig.commit(Rig::put(object_id(1, 0), "written"));
    for (PageId id = 1000; id < 1400; ++id) {
      const std::string text = std::to_string(id) + std::string(id % 900, '.');
      const std::array objects{Object{.bytes = std::as_bytes(std::span(text))}};
      pages.emplace_back(id, Page::build(objects));
      ids.push_back(id);
    }
  }

  Admission import() {
    Admission admission{};
    while ((admission = rig.store->import_pages(pages)) == Admission::later) rig.store->maintain();
    return admission == Admission::granted ? rig.store->checkpoint() : admission;
  }
  void expect_pages() const {
    const auto found = rig.store->read(ids, rig.store->newest(), true);
    for (std::size_t i = 0; i < ids.size(); ++i) {
      EXPECT_TRUE(
          std::ranges::equal(found[i].encoded().bytes(), pages[i].second.encoded().bytes()));
      EXPECT_EQ(rig.store->version(ids[i], rig.store->newest()), 1);
    }
  }

  Rig rig{1};
  std::vector<std::pair<PageId, Page>> pages;
  std::vector<PageId> ids;
};

TEST_F(StoreImport, PagesBypassTheLogAndOutliveAPowerLossAndLaterWork) {
  pages.emplace_back(1, pages.front().second);  // It must not replace what was written.
  const std::uint64_t logged = rig.store->status().log_bytes_written;
  ASSERT_EQ(import(), Admission::granted);
  EXPECT_EQ(rig.store->status().log_bytes_written, logged);
  rig.restart();
  expect_pages();
  rig.churn(200);
  rig.restart();
  expect_pages();
}

TEST_F(StoreImport, AFullDiskRefusesItUntilThereIsRoom) {
  rig.settle();
  pages.resize(pages.size() + 2000, pages.back());
  for (std::size_t i = ids.size(); i < pages.size(); ++i) pages[i].first = 1000 + i;
  rig.disk.set_capacity(rig.disk.used_bytes());
  EXPECT_EQ(import(), Admission::disk_full);
  rig.disk.set_capacity(1 << 30);
  rig.idle();
  ASSERT_EQ(import(), Admission::granted);
  rig.restart();
  expect_pages();
}

TEST_F(StoreImport, PagesThatLieSideBySideAreReadTogether) {
  ASSERT_EQ(import(), Admission::granted);
  rig.reopen();
  std::size_t reads = 0;
  rig.disk.before = [&](const SimDisk::Operation& operation) {
    reads += operation.reads.size();
    return false;
  };
  expect_pages();
  rig.disk.before = nullptr;
  EXPECT_GT(reads, 0);
  EXPECT_LE(reads, rig.store->status().live_bytes / rig.options.slab_bytes + 2);
}

TEST(JoinedReads, EachStretchGetsItsOwnBytesInAnyOrder) {
  std::mt19937_64 random(1);
  std::vector<std::byte> file(2 << 20);
  std::ranges::generate(file, [&] { return static_cast<std::byte>(random()); });
  for (int round = 0; round < 200; ++round) {
    std::vector<storage::Stretch> stretches(1 + random() % 200);
    for (auto& stretch : stretches) {
      stretch = {random() % (1 << 20), 64 + random() % (random() % 50 == 0 ? 600'000 : 9000)};
    }
    const storage::JoinedReads reads(stretches);
    for (const auto& [offset, into] : reads.joined()) {
      ASSERT_EQ((offset | into.size()) % block_size, 0);
      std::ranges::copy(std::span(file).subspan(offset, into.size()), into.begin());
    }
    for (std::size_t i = 0; const storage::Stretch at : stretches) {
      ASSERT_TRUE(
          std::ranges::equal(reads.each()[i++].into.subspan(at.offset % block_size, at.size),
                             std::span(file).subspan(at.offset, at.size)));
    }
  }
}

}  // namespace
}  // namespace strake::test
