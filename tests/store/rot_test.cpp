// Images that are damaged, or that the disk fails to read.
#include <bit>

#include <gmock/gmock.h>
#include <strake/text.hpp>

#include "base/probe.hpp"
#include "model/limits.hpp"
#include "store/disk/frame.hpp"
#include "store/rig.hpp"

namespace strake::test {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

// A page of two objects is stored, and a restart has left nothing of it in memory.
class StoreBadImage : public testing::Test {
 protected:
  static constexpr PageId page = 2000;
  static constexpr ObjectId first = object_id(page, 0);
  static constexpr ObjectId second = object_id(page, 1);

  StoreBadImage() {
    rig.commit(Rig::put(first, doomed));
    rig.commit(Rig::put(second, "neighbour"));
    carry_on();
    reopen();
    set_bad(true);
  }

  void set_bad(bool bad) {
    const std::string_view from = bad ? "!doomed" : "?doomed";
    auto& images = rig.disk.contents("pages/images");
    while (const auto found = std::ranges::search(images, std::as_bytes(std::span(from)))) {
      found.front() ^= std::byte{'!' ^ '?'};
    }
  }

  void reopen() { rig.reopen(); }

  // Takes all redo so far into images, and out of the log.
  void carry_on() {
    rig.idle();
    for (int i = 0; i < 60; ++i) {
      rig.commit(Rig::put(object_id(3000 + i % 20, 0), std::string(6000, 'f')));
      rig.store->maintain();
    }
    rig.idle();
    ASSERT_EQ(rig.store->status().backlog_bytes, 0);
  }

  [[nodiscard]] Page read() const { return rig.store->read(page, rig.store->newest(), false); }
  [[nodiscard]] std::optional<std::string> read(ObjectId id) const {
    const Page image = read();
    const auto object = image.find(serial_of(id));
    if (!object) return std::nullopt;
    return std::string(reinterpret_cast<const char*>(object->bytes.data()), object->bytes.size());
  }

  Rig rig{1};
  const std::string doomed = "!doomed";
};

TEST(StoreRepair, GoesOnIfCompactionFailsToWriteADamagedPageThatReadsAgain) {
  using Call = SimDisk::Operation::Kind;
  StoreOptions options = StoreOptions::tiny();
  options.quiet_steps = 1'000'000;  // So that compaction is the first to try the page again.
  Rig rig(1, options);
  const auto fill = [&](PageId first, PageId count) {
    for (PageId id = first; id < first + count; ++id) {
      rig.commit(Rig::put(object_id(id, 0), std::string(6000, 'f')));
      rig.settle();
    }
  };
  const std::string doomed = "!doomed";
  rig.commit(Rig::put(object_id(2000, 0),
                      doomed + std::string(4100, 'p')));  // It has the first block to itself.
  fill(1700, 200);
  rig.reopen();
  const auto& stored = rig.disk.contents("pages/images");
  const auto found = std::ranges::search(stored, std::as_bytes(std::span(doomed)));
  ASSERT_FALSE(found.empty());
  const auto at = static_cast<std::uint64_t>(found.begin() - stored.begin());
  const auto flip = [&] { rig.disk.contents("pages/images").at(at) ^= std::byte{1}; };
  flip();
  ASSERT_FALSE(rig.store->read(2000, rig.store->newest(), false).whole());
  flip();

  bool was_read = false;
  int failures = 0;
  rig.disk.before = [&](const SimDisk::Operation& operation) {
    if (operation.name != "pages/images") return false;
    for (const File::Read& read : operation.reads) was_read |= at - read.offset < read.into.size();
    const bool fails = operation.kind == Call::write && std::exchange(was_read, false);
    failures += fails ? 1 : 0;
    return fails;
  };
  for (int round = 0; round < 20 && failures == 0; ++round) {
    for (PageId id = 1700; id < 1900; ++id) {
      if (id < 1710 || rig.draw(2) == 0) fill(id, 1);
    }
  }
  EXPECT_EQ(failures, 1);
  rig.disk.before = nullptr;
  rig.verify_page(2000, rig.store->newest());
}

// The page's sector takes seconds to fail, as on a disk that retries, and has done so already.
class StoreSlowBadSector : public StoreBadImage {
 protected:
  StoreSlowBadSector() {
    set_bad(false);
    spoil_sectors();
  }

  void spoil_sectors() {
    auto& images = rig.disk.contents("pages/images");
    const Bytes text = std::as_bytes(std::span(doomed));
    for (Bytes rest = images; const auto found = std::ranges::search(rest, text);) {
      rig.disk.make_unreadable("pages/images",
                               static_cast<std::uint64_t>(found.data() - images.data()));
      rest = {found.end(), rest.end()};
    }
    rig.disk.before = [this](const SimDisk::Operation& operation) {
      if (operation.kind == SimDisk::Operation::Kind::read && operation.name == "pages/images") {
        if (const auto other = std::exchange(meanwhile, nullptr)) other();
        rig.disk.set_now(rig.disk.now() + std::chrono::seconds(7));
      }
      return false;
    };
    EXPECT_FALSE(read().whole());
  }
  void TearDown() override { rig.disk.before = nullptr; }

  static std::uint64_t failed_reads() { return *probe_count<"page file unreadable">; }

  std::function<void()> meanwhile;  // What another thread does during the next read.
};

TEST_F(StoreSlowBadSector, AS3OneReaderAtATimeTriesItAgain) {
  std::optional<std::uint64_t> waits;
  meanwhile = [&] {
    const std::uint64_t before = failed_reads();
    EXPECT_THROW(std::ignore = read(second), Corrupt);
    waits = failed_reads() - before;
  };
  EXPECT_THROW(std::ignore = read(second), Corrupt);
  EXPECT_EQ(waits, 0);
}

TEST_F(StoreSlowBadSector, BR3TryingItAgainDelaysNoRefusal) {
  rig.idle();
  Admission answer = Admission::granted;
  const std::function<void()> fill_the_disk = [&] {
    rig.store->maintain();
    rig.disk.set_capacity(0);
    PageId next = 3000;
    for (int steps = 0; answer != Admission::disk_full && steps < 5000; ++steps) {
      answer = rig.try_append(Rig::put(object_id(next, 0), std::string(6000, 'f')));
      if (answer == Admission::granted) ++next;
      rig.flush_all();
      rig.store->maintain();
    }
  };
  meanwhile = fill_the_disk;
  rig.idle();
  EXPECT_EQ(answer, Admission::disk_full);
}

TEST_F(StoreSlowBadSector, AS2FoldingDoesNotTryItAgain) {
  rig.options.quiet_steps = 1'000'000;  // The store's own tries come after a quiet spell.
  reopen();
  rig.settle();  // A start reads every slab once, to warm the cache.
  EXPECT_FALSE(read().whole());
  const std::uint64_t before = failed_reads();
  const std::uint64_t folded = rig.store->status().page_bytes_written;
  for (int i = 0; i < 100; ++i) {
    ASSERT_EQ(rig.commit(Rig::put(first, std::string(1500, 'a' + i % 26))), Admission::granted);
    rig.settle();
  }
  EXPECT_GT(rig.store->status().page_bytes_written, folded);
  EXPECT_EQ(failed_reads(), before);
}

// Of a slab that was written since the start, compaction reads only the images that it lacks.
TEST_F(StoreSlowBadSector, AS2NorDoesCompaction) {
  rig.disk.before = nullptr;
  rig.options.quiet_steps = 1'000'000;
  reopen();
  const auto fill = [&](PageId from, PageId count) {
    for (PageId id = from; id < from + count; ++id) {
      rig.commit(Rig::put(object_id(id, 0), std::string(6000, 'f')));
      rig.settle();
    }
  };
  RedoBuilder redo;
  redo.clear(page);
  redo.put(first, Kind::plain, std::as_bytes(std::span(doomed)));
  fill(1700, 3);
  rig.commit({{redo.finish()}, {{first, doomed}, {second, std::nullopt}}});
  fill(1703, 200);  // Which leaves no room for it in memory.
  spoil_sectors();
  const std::uint64_t before = failed_reads();
  for (int round = 0; round < 5; ++round) {
    for (PageId id = 1700; id < 1903; ++id) {
      if (id < 1720 || rig.draw(2) == 0) fill(id, 1);
    }
  }
  EXPECT_EQ(failed_reads(), before);
}

TEST_F(StoreSlowBadSector, AS2WhatWasFoldedMeanwhileIsMendedOnceItCanBeRead) {
  rig.commit(Rig::put(first, "rewritten"));
  carry_on();
  ASSERT_NE(rig.store->status().damage, "");
  const std::vector<std::byte>& images = rig.disk.contents("pages/images");
  storage::Blocks memory;
  const auto copy = memory.get(images.size());
  std::ranges::copy(images, copy.begin());
  rig.disk.open("pages/images")->write(0, copy);  // Which makes its sectors readable.
  for (int i = 0; i < 10; ++i) rig.idle();
  EXPECT_EQ(rig.store->status().damage, "");
  rig.verify_page(page, rig.store->newest());
}

TEST_F(StoreBadImage, AS3ASlowOutageOfTheWholeDiskTurnsNoReaderAway) {
  set_bad(false);
  rig.disk.before = [this](const SimDisk::Operation& operation) {
    rig.disk.set_now(rig.disk.now() + std::chrono::seconds(7));
    return operation.kind == SimDisk::Operation::Kind::read;
  };
  EXPECT_THROW(std::ignore = read(), DiskError);
  bool joined = false;
  rig.disk.before = [&](const SimDisk::Operation& /*operation*/) {
    if (!std::exchange(joined, true)) {
      EXPECT_EQ(read(second), "neighbour");
    }
    return false;
  };
  EXPECT_EQ(read(second), "neighbour");
  EXPECT_TRUE(joined);
  rig.disk.before = nullptr;
}

TEST_F(StoreBadImage, BB2NoOutageOfTheWholeDiskMakesAPagePassForDamaged) {
  set_bad(false);
  RedoBuilder redo;
  redo.patch(second, 0, std::as_bytes(std::span(doomed)).first(2));
  const Redo patch = redo.finish();
  for (int length = 1; length <= 8; ++length) {
    int left = 0;
    const auto begin_outage = [&] {
      left = 0;
      reopen();
      left = length;
    };
    rig.disk.before = [&](const SimDisk::Operation& operation) {
      return operation.kind == SimDisk::Operation::Kind::read && operation.name == "pages/images" &&
             left-- > 0;
    };
    begin_outage();
    try {
      EXPECT_TRUE(read().whole()) << length;
    } catch (const DiskError&) {
      EXPECT_GT(length, 2);
    }

    begin_outage();
    PageChecks page_checks;
    ASSERT_EQ(rig.store->check_readable(patch, page_checks), Admission::page_awaited);
    rig.store->read_for_commits();
    EXPECT_NE(rig.store->check_readable(patch, page_checks), Admission::page_damaged) << length;
    rig.disk.before = nullptr;
  }
}

// The page is sound, and the disk has outages.
class StoreOutage : public StoreBadImage {
 protected:
  StoreOutage() {
    set_bad(false);
    rig.options.quiet_steps = 1'000'000;  // The store's own tries come after a quiet spell.
  }
  void TearDown() override { rig.disk.before = nullptr; }

  // `fails` is given the number of each read, from 0.
  void fail_reads(const std::function<bool(int)>& fails) {
    rig.disk.before = [fails, count = 0](const SimDisk::Operation& operation) mutable {
      return operation.kind == SimDisk::Operation::Kind::read && operation.name == "pages/images" &&
             fails(count++);
    };
  }

  void store_a_remnant() {
    reopen();
    fail_reads([](int /*read*/) { return true; });
    rig.commit(Rig::put(first, "rewritten"));
    for (int i = 0; i < 60; ++i) {
      rig.commit(Rig::put(object_id(4000 + i, 0), std::string(6000, 'f')));
      rig.settle();
    }
    rig.disk.before = nullptr;
    const Bytes images = rig.disk.contents("pages/images");
    ASSERT_THAT(text_of(images), HasSubstr("page 2000 is unreadable"));
  }

  // Runs `check` after a restart, with an outage of each length at each read. Another may follow.
  void with_each_outage(const std::function<void(bool brief)>& check) {
    for (int from = 0; from < 4; ++from) {
      for (int to = from + 1; to <= from + 6; ++to) {
        for (const int next : {to + 1, to + 2, to + 3, 1000}) {
          SCOPED_TRACE(testing::Message() << from << " to " << to << ", and from " << next);
          rig.disk.before = nullptr;
          reopen();
          fail_reads([=](int read) { return (read >= from && read < to) || read >= next; });
          check(to - from <= 2 && next == 1000);
        }
      }
    }
  }
};

TEST_F(StoreOutage, BH4AReaderGetsNoRemnantThatAnEarlierOneLeft) {
  store_a_remnant();
  with_each_outage([&](bool brief) {
    try {
      EXPECT_TRUE(read().whole());
    } catch (const DiskError&) {
      EXPECT_FALSE(brief);
    }
  });
}

TEST_F(StoreOutage, BH4NorIsAPatchRefusedForIt) {
  RedoBuilder redo;
  redo.patch(second, 0, std::as_bytes(std::span(doomed)).first(2));
  const Redo patch = redo.finish();
  store_a_remnant();
  with_each_outage([&](bool /*brief*/) {
    PageChecks page_checks;
    ASSERT_EQ(rig.store->check_readable(patch, page_checks), Admission::page_awaited);
    rig.store->read_for_commits();
    EXPECT_NE(rig.store->check_readable(patch, page_checks), Admission::page_damaged);
  });
}

TEST_F(StoreOutage, BH4NorIsOneWhosePageWasListedSinceItWasRead) {
  RedoBuilder redo;
  redo.patch(second, 0, std::as_bytes(std::span(doomed)).first(2));
  const Redo patch = redo.finish();
  store_a_remnant();
  rig.disk.before = nullptr;
  PageChecks page_checks;
  page_checks.of_pages[page] = std::make_shared<PageReport>();
  page_checks.of_pages[page]->finding = Finding::whole;
  ASSERT_EQ(rig.store->check_readable(patch, page_checks), Admission::page_awaited);
  rig.store->read_for_commits();
  EXPECT_EQ(rig.store->check_readable(patch, page_checks), Admission::granted);
}

TEST_F(StoreOutage, FoldingReportsNoSoundPageAsDamaged) {
  store_a_remnant();
  for (int round = 0; round < 2; ++round) {
    EXPECT_FALSE(rig.store->is_damaged(page));
    EXPECT_EQ(rig.store->status().damage, "");
    reopen();
  }
  EXPECT_EQ(read(second), "neighbour");
}

TEST_F(StoreOutage, AReaderReportsDamageThatAnOutageHid) {
  store_a_remnant();
  set_bad(true);
  EXPECT_THROW(std::ignore = read(second), Corrupt);
  EXPECT_TRUE(rig.store->is_damaged(page));
  rig.settle();
  reopen();
  EXPECT_THAT(rig.store->status().damage, HasSubstr("page 2000"));
}

TEST_F(StoreOutage, SoDoesTheCleanerOnceTheDiskWorks) {
  store_a_remnant();
  set_bad(true);
  rig.options.quiet_steps = 4;
  reopen();
  fail_reads([](int /*read*/) { return true; });
  for (int i = 0; i < 100; ++i) rig.store->maintain();
  EXPECT_EQ(rig.store->status().damage, "");
  rig.disk.before = nullptr;
  for (int i = 0; i < 100; ++i) rig.store->maintain();
  EXPECT_THAT(rig.store->status().damage, HasSubstr("page 2000"));
}

TEST_F(StoreOutage, BH3ABackupListsNoSoundPageAsDamaged) {
  with_each_outage([&](bool /*brief*/) {
    const auto outage = std::exchange(rig.disk.before, nullptr);
    ASSERT_TRUE(read().whole());
    rig.disk.before = outage;
    rig.store->check_images({&page, 1});
    EXPECT_EQ(rig.store->status().damage, "");
  });
}

TEST_F(StoreBadImage, W5WholeWritesAndErasesStayReadable) {
  ASSERT_EQ(rig.commit(Rig::put(first, "rewritten")), Admission::granted);
  rig.commit(Rig::erase(object_id(page, 7)));
  for (int round = 0; round < 3; ++round) {
    EXPECT_EQ(read(first), "rewritten");
    EXPECT_EQ(read(object_id(page, 7)), std::nullopt);
    EXPECT_THAT([&] { std::ignore = read(second); },
                ThrowsMessage<Corrupt>(HasSubstr("pages/images is damaged at byte")));
    EXPECT_THROW(std::ignore = read().objects(), Corrupt);
    carry_on();
    reopen();
  }
}

TEST_F(StoreBadImage, W5DamageStaysReportedUntilThePageIsWhole) {
  ASSERT_FALSE(read().whole());
  rig.settle();
  reopen();
  EXPECT_THAT(rig.store->status().damage, HasSubstr("page 2000"));

  RedoBuilder redo;
  redo.clear(page);
  redo.put(second, Kind::plain, std::as_bytes(std::span(doomed)).first(2));
  rig.commit({{redo.finish()}, {{first, std::nullopt}, {second, "!d"}}});
  rig.idle();
  EXPECT_EQ(rig.store->status().damage, "");
  reopen();
  EXPECT_EQ(rig.store->status().damage, "");
  rig.verify_page(page, rig.store->newest());
}

TEST_F(StoreBadImage, W5APatchIsNotVouchedFor) {
  RedoBuilder redo;
  redo.patch(second, 0, std::as_bytes(std::span(doomed)).first(2));
  const Redo patch = redo.finish();
  PageChecks page_checks;
  EXPECT_EQ(rig.store->check_readable(patch, page_checks), Admission::page_awaited);
  rig.store->maintain();
  EXPECT_EQ(rig.store->check_readable(patch, page_checks), Admission::page_damaged);

  set_bad(false);
  page_checks = {};
  EXPECT_EQ(rig.store->check_readable(patch, page_checks), Admission::page_awaited);
  rig.store->maintain();
  EXPECT_EQ(rig.store->check_readable(patch, page_checks), Admission::granted);
}

TEST_F(StoreBadImage, E23NothingIsLostIfTheErrorPasses) {
  RedoBuilder redo;
  redo.patch(second, 0, std::as_bytes(std::span(doomed)).first(2));
  rig.commit({{redo.finish()}, {{second, "!dighbour"}}});
  rig.commit(Rig::put(object_id(page, 2), "third"));
  carry_on();
  reopen();
  carry_on();
  ASSERT_FALSE(read().whole());

  set_bad(false);
  rig.verify_page(page, rig.store->newest());
  for (int i = 0; i < 10; ++i) rig.idle();
  EXPECT_EQ(rig.store->status().damage, "");
  reopen();
  rig.verify_page(page, rig.store->newest());
}

TEST_F(StoreBadImage, H4NothingIsLostHoweverManyKeysCameAndWent) {
  // As in a leaf, where serials are hashes.
  for (Serial from = 10; from < 300'000; from += 20'000) {
    RedoBuilder redo;
    for (Serial serial = from; serial < from + 20'000; serial += 2) {
      redo.erase(object_id(page, serial));
    }
    ASSERT_EQ(rig.commit({{redo.finish()}, {{object_id(page, from), std::nullopt}}}),
              Admission::granted);
  }
  carry_on();
  reopen();
  ASSERT_FALSE(read().whole());
  EXPECT_EQ(read(object_id(page, 10)), std::nullopt);

  set_bad(false);
  rig.verify_page(page, rig.store->newest());
}

TEST_F(StoreBadImage, H4APageIsMendedThoughItHasPassedItsLimit) {
  rig.options.importing = true;  // It admits as much as 0.2.0 did.
  reopen();
  Rig::Transaction filling;
  RedoBuilder redo;
  const std::string value(limits::stored_object, 'x');
  for (Serial serial = 2; redo.size() <= limits::spilled_page; ++serial) {
    redo.put(object_id(page, serial), Kind::plain, std::as_bytes(std::span(value)));
    filling.writes[object_id(page, serial)] = value;
  }
  filling.parts = {redo.finish()};
  ASSERT_EQ(rig.commit(filling), Admission::granted);
  carry_on();
  reopen();
  ASSERT_FALSE(read().whole());

  set_bad(false);
  EXPECT_EQ(read(first), doomed);
  rig.verify_page(page, rig.store->newest());
}

TEST_F(StoreBadImage, E23OnlyABadSectorCountsAsDamageToAReader) {
  set_bad(false);
  rig.disk.before = [](const SimDisk::Operation& operation) {
    return operation.kind == SimDisk::Operation::Kind::read;
  };
  EXPECT_THROW(std::ignore = read(), DiskError);
  EXPECT_EQ(rig.store->status().damage, "");

  rig.disk.before = nullptr;
  const Bytes images = rig.disk.contents("pages/images");
  const auto its = std::ranges::search(images, std::as_bytes(std::span(doomed)));
  rig.disk.make_unreadable("pages/images", 0);
  rig.disk.make_unreadable("pages/images", static_cast<std::uint64_t>(its.data() - images.data()));
  EXPECT_FALSE(read().whole());
  EXPECT_THAT(rig.store->status().damage, HasSubstr("page 2000"));
}

// To tell a bad sector from an outage, the store probes the first block, and then those at powers
// of two, from the highest down. The victim lies on a bad sector that is none of them.
class StoreFailedProbes : public StoreBadImage {
 protected:
  void SetUp() override {
    set_bad(false);
    constexpr PageId candidates = 4000;
    constexpr PageId end = candidates + 20;
    const auto text = [](PageId id) { return std::to_string(id) + std::string(2000, 'v'); };
    for (PageId id = candidates; id < end; ++id) rig.commit(Rig::put(object_id(id, 0), text(id)));
    carry_on();
    reopen();
    const Bytes images = rig.disk.contents("pages/images");
    const auto probed = [](std::uint64_t at) { return std::popcount(at / block_size) < 2; };
    for (victim = candidates; victim < end; ++victim) {
      const std::string its_text = text(victim);
      const auto found = std::ranges::search(images, std::as_bytes(std::span(its_text)));
      if (!found) continue;
      const auto at = static_cast<std::uint64_t>(found.data() - images.data());
      if (probed(at - block_size / 2) || probed(at) || probed(at + block_size)) continue;
      rig.disk.make_unreadable("pages/images", at);
      return;
    }
    FAIL() << "every candidate lies near a probed block";
  }

  void fail_probes(int count) {
    const std::uint64_t highest = std::bit_floor(rig.disk.contents("pages/images").size() - 1);
    for (int i = 0; i < count; ++i) {
      rig.disk.make_unreadable("pages/images", i == 0 ? 0 : highest >> (i - 1));
    }
  }

  [[nodiscard]] Page read_victim() const {
    return rig.store->read(victim, rig.store->newest(), false);
  }

  void expect_damage() const {
    EXPECT_FALSE(read_victim().whole());
    EXPECT_THAT(rig.store->status().damage, HasSubstr("page " + std::to_string(victim)));
  }

  PageId victim = 0;
};

TEST_F(StoreFailedProbes, E23NoneMeansDamage) { expect_damage(); }

TEST_F(StoreFailedProbes, E23TwoMeanDamage) {
  fail_probes(2);
  expect_damage();
}

TEST_F(StoreFailedProbes, E23ThreeMeanAnOutage) {
  fail_probes(3);
  EXPECT_THROW(std::ignore = read_victim(), DiskError);
  EXPECT_EQ(rig.store->status().damage, "");
}

// A file system answers for a hole or an unwritten extent without asking the disk.
TEST_F(StoreBadImage, BR6SpaceThatWasNeverWrittenDoesNotShowThatTheDiskWorks) {
  set_bad(false);
  auto& images = rig.disk.contents("pages/images");
  for (std::size_t at = 0; at < images.size(); at += block_size) {
    rig.disk.make_unreadable("pages/images", at);
  }
  const auto file = rig.disk.open("pages/images");
  const std::uint64_t written = images.size();
  ASSERT_TRUE(file->reserve(4 * written));
  file->force();
  reopen();
  EXPECT_THROW(std::ignore = read(), DiskError);
  EXPECT_EQ(rig.store->status().damage, "");
}

TEST_F(StoreBadImage, C2RotUnderACachedPageIsReportedAndWrittenOver) {
  set_bad(false);
  ASSERT_TRUE(read().whole());
  set_bad(true);
  rig.store->check_images({&page, 1});
  EXPECT_THAT(rig.store->status().damage, HasSubstr("page 2000"));
  rig.idle();
  EXPECT_EQ(rig.store->status().damage, "");
  reopen();
  rig.verify_page(page, rig.store->newest());
}

TEST(StoreBadImages, E23SpellsOfReadErrorsLoseNothing) {
  for (std::uint64_t seed = 0; seed < 40 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    StoreOptions options = StoreOptions::tiny();
    options.memory_bytes = 64 << 10;
    Rig rig(seed, options);
    std::uint64_t percent = 0;
    rig.disk.before = [&](const SimDisk::Operation& operation) {
      return operation.kind == SimDisk::Operation::Kind::read && operation.name == "pages/images" &&
             rig.draw(100) < percent;
    };
    for (int spell = 0; spell < 6; ++spell) {
      percent = rig.draw(2) == 0 ? 100 : 70;
      rig.churn(30);
      percent = 0;
      rig.draw(2) == 0 ? rig.restart() : rig.verify(rig.store->newest());
    }
    for (int i = 0; i < 3; ++i) rig.idle();
    EXPECT_EQ(rig.store->status().damage, "");
    rig.restart();
  }
}

// A random walk through spells of read errors, with bursts of patches to one object, snapshots that
// outlast the spells, and restarts in their midst.
class Spells {
 public:
  explicit Spells(std::uint64_t seed) : rig_(seed, options(seed)) {
    rig_.commit(Rig::put(chunk, text_));
    rig_.churn(30);
    rig_.disk.before = [this](const SimDisk::Operation& operation) {
      return operation.kind == SimDisk::Operation::Kind::read && operation.name == "pages/images" &&
             rig_.draw(100) < percent_;
    };
  }

  void weather_one() {
    percent_ = rig_.draw(2) == 0 ? 100 : 70;
    for (int steps = 0; steps < 8; ++steps) step();
    percent_ = 0;
    if (rig_.draw(2) == 0) rig_.idle();
    rig_.churn(static_cast<int>(rig_.draw(60)));  // This reuses what has been freed.
    for (const Snapshot& view : views_) rig_.verify(view);
    rig_.verify(rig_.store->newest());
    std::erase_if(views_, [&](const Snapshot& /*view*/) { return rig_.draw(2) == 0; });
  }

  void expect_all_well() {
    views_.clear();
    for (int i = 0; i < 3; ++i) rig_.idle();
    const StoreStatus before = rig_.store->status();
    EXPECT_EQ(before.damage, "");
    rig_.restart();
    rig_.idle();
    EXPECT_EQ(before.live_bytes, rig_.store->status().live_bytes) << "a place is still kept";
  }

 private:
  static constexpr ObjectId chunk = object_id(2000, 0);

  static StoreOptions options(std::uint64_t seed) {
    StoreOptions options = StoreOptions::tiny();
    options.memory_bytes = seed % 2 == 0 ? 128 << 10 : 4 << 20;
    options.old_version_bytes = 1 << 30;
    return options;
  }

  void step() {
    switch (rig_.draw(6)) {
      case 0: return reopen();
      case 1: return patch(rig_.draw(4) == 0 ? 150 : 5);
      case 2: return rig_.idle();
      case 3: return views_.push_back(rig_.store->newest());
      default: return rig_.churn(10);
    }
  }

  void patch(int times) {
    for (int i = 0; i < times; ++i) {
      const std::size_t offset = rig_.draw(text_.size() / 2);
      const std::string bytes(1 + rig_.draw(20'000), static_cast<char>(rig_.draw(256)));
      RedoBuilder redo;
      redo.patch(chunk, offset, std::as_bytes(std::span(bytes)), /*extends=*/true);
      text_.replace(offset, bytes.size(), bytes);
      ASSERT_EQ(rig_.commit({{redo.finish()}, {{chunk, text_}}}), Admission::granted);
    }
  }

  void reopen() {
    views_.clear();
    rig_.reopen();
  }

  Rig rig_;
  std::string text_ = std::string(10'000, 't');
  std::uint64_t percent_ = 0;
  std::vector<Snapshot> views_;
};

// The seeds are dealt out to several tests, which can run side by side.
constexpr int spell_shards = 5;
using StoreBadSpells = testing::TestWithParam<int>;
INSTANTIATE_TEST_SUITE_P(Shard, StoreBadSpells, testing::Range(0, spell_shards));

TEST_P(StoreBadSpells, H4SpellsOfReadErrorsCostNoPatchAndNoView) {
  for (std::uint64_t seed = GetParam(); seed < 100 && !HasFailure(); seed += spell_shards) {
    SCOPED_TRACE(seed);
    Spells spells(seed);
    for (int i = 0; i < 4; ++i) spells.weather_one();
    spells.expect_all_well();
  }
}

}  // namespace
}  // namespace strake::test
