// Page images that rot on the disk: what can still be read, finding them, and mending them.
#include <gmock/gmock.h>
#include <strake/text.hpp>

#include "store/rig.hpp"

namespace strake::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

void scrub_all(Store& store) {
  for (ScrubStep step = store.scrub(4); step.done < step.total;) step = store.scrub(4);
}

// Page 0 holds objects 0, 1 and 2, and only the disk has it.
class StoreRottedPage : public testing::Test {
 protected:
  StoreRottedPage() {
    for (Serial serial = 0; serial < 3; ++serial) rig.commit(Rig::put(id(serial), doomed));
    rig.churn(50);
    rig.idle();
    copy = page();
    copied_at = rig.acknowledged();
    reopen();
  }

  static ObjectId id(Serial serial) { return object_id(0, serial); }
  static Rig::Transaction patch(Serial serial) {
    RedoBuilder redo;
    redo.patch(id(serial), 0, bytes_of("?"));
    return {{redo.finish()}};
  }

  void rot() {
    auto& images = rig.disk.contents("pages/images");
    while (const auto found = std::ranges::search(images, bytes_of(doomed))) found.front() = {};
  }
  void reopen() {
    rig.store.reset();
    rig.disk.crash();
    rig.store = std::make_unique<Store>(rig.disk, rig.options, ++epoch);
  }
  Page page() const { return rig.store->read(0, rig.store->newest(), true); }
  std::string text(Serial serial) {
    return std::string(text_of(page().find(serial).value().bytes));
  }

  const std::string doomed = std::string(500, '!');
  Rig rig{1};
  Page copy;
  CommitNumber copied_at = 0;
  std::uint64_t epoch = 1;
};

TEST_F(StoreRottedPage, W5WholeWritesStayReadableAndCommitsReadNoPage) {
  rot();
  rig.disk.before = [](const SimDisk::Operation& operation) {
    EXPECT_NE(operation.kind, SimDisk::Operation::Kind::read);
    return false;
  };
  ASSERT_EQ(rig.commit(Rig::put(id(0), "new")), Admission::granted);
  ASSERT_EQ(rig.commit(Rig::erase(id(1))), Admission::granted);
  rig.disk.before = {};
  for (int round = 0; round < 3; ++round) {  // Unfolded, folded and compacted.
    EXPECT_EQ(text(0), "new");
    EXPECT_FALSE(page().find(1));
    EXPECT_THROW(std::ignore = page().find(2), Corrupt);
    EXPECT_THROW(std::ignore = page().count(), Corrupt);
    rig.churn(100);
    rig.idle();
    reopen();
    EXPECT_THAT(rig.store->damaged_pages(), ElementsAre(0));
  }
}

TEST_F(StoreRottedPage, W5TheScrubFindsItAndARestartStillRefusesPatches) {
  scrub_all(*rig.store);
  EXPECT_THAT(rig.store->damaged_pages(), IsEmpty());
  rot();
  scrub_all(*rig.store);
  rig.settle();
  reopen();
  EXPECT_EQ(rig.store->status().damaged_pages, 1);
  EXPECT_EQ(rig.commit(patch(0)), Admission::page_damaged);
  EXPECT_EQ(rig.commit(Rig::put(id(0), "new")), Admission::granted);
}

TEST_F(StoreRottedPage, W5MaintenanceScrubsByTheClockAndOneImageAtATimeOnASlowDisk) {
  rot();
  rig.store->note_disk(DiskState::slow);
  int steps = 0;
  for (std::uint64_t before = 0;; ++steps) {
    rig.idle();
    ASSERT_EQ(rig.store->status().scrubbed_bytes, before);
    rig.disk.pass_time(std::chrono::seconds(1));
    rig.idle();
    const std::uint64_t after = rig.store->status().scrubbed_bytes;
    if (std::exchange(before, after) == after) break;
  }
  EXPECT_GE(steps, Rig::page_count - 2);  // Some pages may be empty.
  EXPECT_THAT(rig.store->damaged_pages(), ElementsAre(0));
}

TEST_F(StoreRottedPage, W5TheScrubMendsItFromTheCache) {
  std::ignore = rig.store->read(0, rig.store->newest(), false);
  rot();
  scrub_all(*rig.store);
  EXPECT_EQ(rig.store->status().mended_pages, 1);
  rig.settle();
  rig.restart();
  EXPECT_THAT(rig.store->damaged_pages(), IsEmpty());
}

TEST_F(StoreRottedPage, W5ADiskThatCannotReadIsReportedUntilItCan) {
  rig.disk.before = [](const SimDisk::Operation&) { return true; };
  scrub_all(*rig.store);
  EXPECT_THAT(rig.store->damaged_pages(), testing::Contains(0));
  EXPECT_THROW(page(), Corrupt);
  rig.disk.before = {};
  scrub_all(*rig.store);
  EXPECT_THAT(rig.store->damaged_pages(), IsEmpty());
}

TEST_F(StoreRottedPage, W5AnOlderCopyMendsItAndLaterWritesStay) {
  rot();
  rig.commit(Rig::put(id(0), "new"));
  rig.commit(Rig::erase(id(1)));
  rig.idle();
  EXPECT_FALSE(rig.store->repair(0, Page(), 2));
  EXPECT_FALSE(rig.store->repair(0, copy, rig.acknowledged() + 1));
  ASSERT_TRUE(rig.store->repair(0, copy, copied_at));
  rig.settle();
  rig.restart();
  EXPECT_THAT(rig.store->damaged_pages(), IsEmpty());
}

TEST_F(StoreRottedPage, W5ACopyFromBeforeALostPatchIsDeclined) {
  rot();
  const auto change = patch(2);
  ASSERT_EQ(rig.commit(change), Admission::granted);
  rig.idle();
  EXPECT_FALSE(rig.store->repair(0, copy, copied_at));
  const Page later = apply_redo(copy, {&change.parts[0].pages()[0].records, 1});
  ASSERT_TRUE(rig.store->repair(0, later, rig.acknowledged()));
  EXPECT_EQ(text(2), "?" + doomed.substr(1));
}

// The page's stored image cannot be read while a patch to it waits to be folded.
class StoreUnreadablePage : public StoreRottedPage {
 protected:
  StoreUnreadablePage() {
    const auto& images = rig.disk.contents("pages/images");
    const std::string_view all = text_of(images);
    for (auto at = all.find(doomed); at != std::string::npos; at = all.find(doomed, at + 1)) {
      blocks.insert(at / block_size);
    }
    rig.disk.unreadable = [this](const std::string& name, std::uint64_t block) {
      return name == "pages/images" && (all_blocks || blocks.contains(block));
    };
    EXPECT_EQ(rig.commit(patch(0)), Admission::granted);
  }

  void wait(std::chrono::seconds span) {
    for (; span.count() > 0; --span) {
      rig.disk.pass_time(std::chrono::seconds(1));
      rig.settle();
    }
  }
  // Whether a hundred commits to another page, which fill the log's tail, get through.
  bool commits_within(Duration span) {
    const Time end = rig.disk.steady_now() + span;
    int commits = 0;
    while (commits < 100 && rig.disk.steady_now() < end) {
      if (rig.try_append(Rig::put(object_id(2, 0), std::string(3000, 'x'))) == Admission::granted) {
        ++commits;
      } else {
        rig.disk.pass_time(std::chrono::milliseconds(10));
      }
      rig.flush();
      rig.store->maintain();
    }
    return commits == 100;
  }
  void expect_all_there() {
    rig.disk.unreadable = {};
    wait(std::chrono::seconds(2));
    EXPECT_EQ(rig.store->status().backlog_bytes, 0);
    EXPECT_EQ(text(0), "?" + doomed.substr(1));
    EXPECT_EQ(text(2), doomed);
  }

  std::set<std::uint64_t> blocks;
  bool all_blocks = false;
};

TEST_F(StoreUnreadablePage, TheCleanerReportsItAndLosesNothingIfTheErrorPasses) {
  wait(std::chrono::seconds(30));
  EXPECT_THAT(rig.store->damaged_pages(), testing::Contains(0));
  EXPECT_EQ(rig.commit(Rig::put(object_id(2, 0), "elsewhere")), Admission::granted);
  expect_all_there();
}

TEST_F(StoreUnreadablePage, NothingIsGivenUpWhileTheWholeDiskFails) {
  all_blocks = true;
  wait(std::chrono::seconds(120));
  expect_all_there();
}

TEST_F(StoreUnreadablePage, AnotherCopyMendsIt) {
  wait(std::chrono::seconds(10));
  ASSERT_THAT(rig.store->damaged_pages(), testing::Contains(0));
  const auto change = patch(0);
  ASSERT_TRUE(rig.store->repair(0, apply_redo(copy, {&change.parts[0].pages()[0].records, 1}),
                                rig.acknowledged()));
  expect_all_there();
}

TEST_F(StoreUnreadablePage, AfterAMinuteItBecomesARemnantAndTheLogMovesOn) {
  wait(std::chrono::seconds(55));
  EXPECT_GT(rig.store->status().backlog_bytes, 0);
  wait(std::chrono::seconds(10));
  EXPECT_EQ(rig.store->status().backlog_bytes, 0);
  EXPECT_TRUE(rig.store->remnant(0));
}

TEST_F(StoreUnreadablePage, CommitsThatWaitDoNotHastenItsLoss) {
  ASSERT_FALSE(commits_within(std::chrono::seconds(30)));
  rig.disk.unreadable = {};
  EXPECT_TRUE(commits_within(std::chrono::seconds(10)));
  EXPECT_EQ(text(0), "?" + doomed.substr(1));
  EXPECT_EQ(text(2), doomed);
}

TEST_F(StoreUnreadablePage, CommitsWaitForItAboutAMinuteAtMost) {
  EXPECT_TRUE(commits_within(std::chrono::seconds(70)));
}

// Flips bits among commits, cleaning and power cuts. A twin on a sound disk has the truth.
class RotWalk {
 public:
  explicit RotWalk(std::uint64_t seed) : truth_(seed), rig_(seed) {}

  void run() {
    for (int step = 0; step < 600 && !testing::Test::HasFailure(); ++step) this->step();
    reopen();  // So that the scrub begins a pass, over the very images that a restart needs.
    scrub_all(*rig_.store);
    for (const PageId page : rig_.store->damaged_pages()) repair(page);
    rig_.settle();
    rig_.restart();
    scrub_all(*rig_.store);
    EXPECT_THAT(rig_.store->damaged_pages(), IsEmpty());
  }

  int remnants = 0;
  int refusals = 0;

 private:
  void step() {
    const PageId page = Rig::nth_page(rig_.draw(Rig::page_count));
    const std::uint64_t choice = rig_.draw(100);
    if (choice < 2) {
      reopen();
    } else if (choice < 10) {
      auto& images = rig_.disk.contents("pages/images");
      if (!images.empty()) images[rig_.draw(images.size())] ^= std::byte{1} << rig_.draw(8);
    } else if (choice < 13) {
      rig_.store->scrub(4);
    } else if (choice < 20) {
      repair(page);
    } else if (choice < 45) {
      compare(page);
    } else if (choice < 70) {
      rig_.store->maintain();
    } else {
      commit();
    }
  }

  void reopen() {
    rig_.store.reset();
    rig_.disk.crash();
    rig_.store = std::make_unique<Store>(rig_.disk, rig_.options, ++epoch_);
  }

  void commit() {
    const Rig::Transaction transaction = truth_.random_transaction();
    const Admission admission = rig_.commit(transaction);
    if (admission == Admission::page_damaged) {
      ++refusals;
    } else {
      ASSERT_EQ(admission, Admission::granted);
      ASSERT_EQ(truth_.commit(transaction), Admission::granted);
    }
  }

  Page true_page(PageId page) const {
    return truth_.store->read(page, truth_.store->newest(), true);
  }

  // Tries the copy from the last repair first, which must be right if it is taken.
  void repair(PageId page) {
    auto& [copy, as_of] = copies_[page];
    const bool mended = rig_.store->repair(page, copy, as_of);
    copy = true_page(page);
    as_of = truth_.acknowledged();
    ASSERT_TRUE(mended || rig_.store->repair(page, copy, as_of));
    rig_.verify_page(page, rig_.store->newest());
  }

  void compare(PageId page) {
    const auto left = rig_.store->remnant(page);
    if (!left) return rig_.verify_page(page, rig_.store->newest());
    remnants += left->known().empty() ? 0 : 1;
    EXPECT_THAT(rig_.store->damaged_pages(), testing::Contains(page));
    EXPECT_TRUE(std::ranges::equal(left->objects.encoded().bytes(),
                                   true_page(page).select(left->known()).encoded().bytes()));
  }

  Rig truth_;
  Rig rig_;
  std::uint64_t epoch_ = 1;
  std::map<PageId, std::pair<Page, CommitNumber>> copies_;
};

TEST(StoreRot, W5RandomRotNeverGivesAWrongAnswerAndIsAlwaysMended) {
  int remnants = 0;
  int refusals = 0;
  for (std::uint64_t seed = 0; seed < 20 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    RotWalk walk(seed);
    walk.run();
    remnants += walk.remnants;
    refusals += walk.refusals;
  }
  EXPECT_GT(remnants, 0);
  EXPECT_GT(refusals, 0);
}

}  // namespace
}  // namespace strake::test
