// One archive, as it passes from a cluster's primary to the next.
#include <gmock/gmock.h>

#include "archive/fence.hpp"
#include "archive/writer.hpp"
#include "backup/archive_reader.hpp"
#include "files/slot_file.hpp"
#include "operations/excerpts.hpp"
#include "sim/seeds/frail_folder.hpp"

namespace strake::sim {
namespace {

constexpr std::uint64_t shared_history = 7;

// A primary's archiver, which has caught up with the last of `epochs`.
struct Reigning {
  Reigning(const Directory& folder, std::vector<Epoch> epochs,
           std::uint64_t file_bytes = 6 * block_size)
      : source{.history = shared_history,
               .epochs = std::move(epochs),
               .extents = {Extent{}},
               .replicated = true} {
    fence.claim(writer, folder, source, file_bytes);
    through = writer->through().value_or(0);
    writer->append({through});
    while (through < source.epochs.back().after) commit();
    writer->use_tail(64 * block_size);
  }

  void commit(const std::function<void()>& await_log = [] {}) {
    writer->append(test::excerpt_after(through, 10, epoch_of(through + 1, source.epochs)), [&] {
      await_log();
      ++through;
    });
  }

  ArchiveSource source;
  ArchiveFence fence{{1, source.epochs.size()}};
  std::optional<ArchiveWriter> writer;
  CommitNumber through = 0;  // The newest that is durable.
};

struct SharedArchive {
  explicit SharedArchive(std::uint64_t seed) : dice(seed) {}
  [[nodiscard]] CommitNumber restorable() const {
    const auto reader = backup::ArchiveReader::open(frail.path(), shared_history);
    return reader.value().verify([](auto, auto) {}).second;
  }
  [[nodiscard]] std::map<std::string, std::string> contents() const {
    std::map<std::string, std::string> files;
    for (const std::string& name : folder.list()) {
      if (!name.starts_with('.')) files[name] = PrivateFile(folder, name, O_RDONLY).read();
    }
    return files;
  }

  Dice dice;
  FrailFolder frail{dice};
  Directory folder = Directory(frail.path()).make_child(history_folder_name(shared_history));
};

// `around` is given the successor's takeover to run.
void freeze_at_each_step(
    const std::function<void(const Directory&, const std::function<void()>&)>& around) {
  for (int step = 1;; ++step) {
    SharedArchive archive(1);
    Reigning first(archive.folder, {{100}});
    first.commit();
    std::optional<Reigning> frozen;
    std::optional<Reigning> successor;
    std::map<std::string, std::string> left;
    int steps = 0;
    archive.frail.before = [&](const SimDisk::Operation& /*operation*/) {
      if (++steps != step) return false;
      const std::vector<Epoch> epochs{{100}, {101, 1}, {102, frozen ? frozen->through : 1}};
      around(archive.folder, [&] { successor.emplace(archive.folder, epochs).commit(); });
      left = archive.contents();
      return false;
    };
    try {
      frozen.emplace(archive.folder, std::vector<Epoch>{{100}, {101, 1}});
      for (int i = 0; i < 8; ++i) frozen->commit();
      frozen->writer->close();
    } catch (const Error& error) {
      ASSERT_TRUE(successor) << step << ": " << error.what();
    }
    ASSERT_TRUE(successor || step > 50);
    if (!successor) break;
    // It may have added to a file that the successor has left, past all that counts.
    auto found = archive.contents();
    for (const CommitNumber file : archived_files(archive.folder)) {
      const auto header = header_of(archive.folder, shared_history, file);
      if (!header || !header->previous || !header->previous->was_left_open()) continue;
      const std::string name = archive_file_name(header->previous->after);
      ASSERT_GE(found.at(name).size(), header->previous->sound_bytes()) << step;
      for (auto* files : {&found, &left}) files->at(name).resize(header->previous->sound_bytes());
    }
    ASSERT_TRUE(found == left) << step;
    successor->commit();
    ASSERT_EQ(archive.restorable(), successor->through) << step;
  }
}

TEST(ArchiveReigns, APrimaryThatFreezesAtAnyStepChangesNothingThatCountsOnceItWakes) {
  freeze_at_each_step([](const Directory& /*folder*/, const auto& take_over) { take_over(); });
}

TEST(ArchiveReigns, NorDoesOneThatHasLostItsLock) {
  freeze_at_each_step([](const Directory& folder, const auto& take_over) {
    replace_by_copy(folder, archive_end_name);
    take_over();
  });
}

TEST(ArchiveReigns, NorDoesOneWhoseMachineStillKnowsItsFolderByName) {
  std::optional<Directory> removed;
  freeze_at_each_step([&](const Directory& folder, const auto& take_over) {
    removed = folder.find_child(fmt::format(".reign-{:020}-{:020}", 1, 2)).value();
    take_over();
    std::filesystem::create_symlink(fmt::format("/proc/self/fd/{}", removed->descriptor()),
                                    removed->path());
  });
}

TEST(ArchiveReigns, NorDoesOneWhoseSuccessorBeginsAfterAGap) {
  SharedArchive archive(1);
  Reigning first(archive.folder, {{100}});
  const ArchiveSource source{shared_history, {{100}, {101, 5}}, {Extent{}}};
  ArchiveFence fence({1, 2});
  std::optional<ArchiveWriter> successor;
  std::map<std::string, std::string> left;
  const auto freeze = [&] {  // The tail has the commit, and the file is yet to get it.
    fence.claim(successor, archive.folder, source, /*file_bytes=*/1 << 30);
    successor->append({5});
    left = archive.contents();
  };
  EXPECT_THROW(first.commit(freeze), DiskError);
  EXPECT_TRUE(archive.contents() == left);
}

// The successor may die at any step, so each must leave an archive that restores.
TEST(ArchiveReigns, OneThatWakesDuringATakeoverLeavesAnArchiveThatRestores) {
  const std::array<std::function<void(Reigning&)>, 2> deeds{
      [](Reigning& woken) { woken.commit(); },
      [](Reigning& woken) { std::ignore = woken.writer->begin_afresh({woken.through}); }};
  for (const Term term : {Term{1, 2}, Term{2, 2}}) {
    for (const auto& deed : deeds) {
      for (int step = 1, steps = step; steps >= step - 1 && !HasFailure(); ++step) {
        SCOPED_TRACE(testing::Message() << "founding " << term.founding << ", step " << step);
        SharedArchive archive(1);
        Reigning first(archive.folder, {{100}}, /*file_bytes=*/1 << 30);
        first.commit();
        steps = 0;
        archive.frail.before = [&](const SimDisk::Operation& /*operation*/) {
          try {
            if (++steps == step) deed(first);
          } catch (const DiskError&) {  // NOLINT(bugprone-empty-catch): it has been shut out.
          }
          EXPECT_NO_THROW(EXPECT_GE(archive.restorable(), 1));
          return false;
        };
        const ArchiveSource source{shared_history, {{100}, {101, 2}}, {Extent{}}};
        std::optional<ArchiveWriter> successor;
        ArchiveFence(term).claim(successor, archive.folder, source, /*file_bytes=*/1 << 30);
        archive.frail.before = nullptr;
      }
    }
  }
}

TEST(ArchiveReigns, APowerCutDuringALateWriteTearsNothingThatTheSuccessorTookFromTheTail) {
  for (std::uint64_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    SharedArchive archive(seed);
    {
      Reigning first(archive.folder, {{100}}, /*file_bytes=*/1 << 30);
      first.commit();
      const auto freeze = [&] {  // The tail has the commit, and the file is yet to get it.
        Reigning successor(archive.folder, {{100}, {101, 2}});
        successor.commit();
      };
      EXPECT_THROW(first.commit(freeze), DiskError);
    }
    archive.frail.cut_power();
    EXPECT_NO_THROW(EXPECT_EQ(archive.restorable(), 3));
  }
}

TEST(ArchiveReigns, OnlyTheTailOfOneThatHasLeftIsKept) {
  for (const bool leaves : {false, true}) {
    const SharedArchive archive(1);
    {
      Reigning first(archive.folder, {{100}});
      first.writer->close();
      if (leaves) first.fence.leave();
    }
    const PrivateFile tail(archive.folder, archive_tail_name, O_RDONLY);
    const PrivateFile end(archive.folder, archive_end_name, O_RDONLY);
    const Reigning second(archive.folder, {{100}, {101}});
    EXPECT_EQ(tail.is_at(archive.folder), leaves);
    EXPECT_EQ(end.is_at(archive.folder), leaves);
  }
}

TEST(ArchiveReigns, ATakeoverDoesNoMoreForALongerFile) {
  const auto operations = [](int commits) {
    SharedArchive archive(1);
    {
      Reigning first(archive.folder, {{100}}, /*file_bytes=*/1 << 30);
      for (int i = 0; i < commits; ++i) {
        first.commit();
        first.writer->tidy(/*all=*/true, std::launch::deferred);
      }
      first.writer->close();
    }
    int count = 0;
    archive.frail.before = [&](const SimDisk::Operation& /*operation*/) {
      ++count;
      return false;
    };
    Reigning second(archive.folder, {{100}, {101, CommitNumber(commits)}});
    archive.frail.before = nullptr;
    second.commit();
    EXPECT_EQ(archive.restorable(), commits + 1);
    return count;
  };
  EXPECT_EQ(operations(600), operations(3));
}

TEST(ArchiveReigns, ASuccessorThatFailsBeforeItsOwnFileGoesOnInACopy) {
  const SharedArchive archive(1);
  Reigning first(archive.folder, {{100}});
  first.commit();
  const PrivateFile file(archive.folder, archive_file_name(0), O_RDONLY);
  const ArchiveSource source{shared_history, {{100}, {101, 1}}, {Extent{}}};
  ArchiveFence fence({1, 2});
  for (const bool is_first_try : {true, false}) {
    std::optional<ArchiveWriter> writer;
    fence.claim(writer, archive.folder, source, /*file_bytes=*/1 << 30);
    EXPECT_EQ(writer->through(), 1);
    EXPECT_EQ(file.is_at(archive.folder), is_first_try);
  }
}

TEST(ArchiveReigns, WhatAFailedRenameLeftKeepsNoFileFromBeingMade) {
  const SharedArchive archive(1);
  const ArchiveSource source{shared_history, {{100}}, {Extent{}}};
  ArchiveFence fence({1, 1});
  std::optional<ArchiveWriter> writer;
  fence.claim(writer, archive.folder, source, /*file_bytes=*/1 << 30);
  writer.reset();
  constexpr int making = O_WRONLY | O_CREAT | O_EXCL;
  const std::string name = archive_file_name(0);
  std::ignore = archive.folder.open(archive.folder.list().at(0) + '/' + name, making);
  fence.claim(writer, archive.folder, source, /*file_bytes=*/1 << 30);
  writer->append({0});
  EXPECT_TRUE(archive.folder.contains(name));
}

TEST(ArchiveReigns, AnEarlierOneCannotTakeTheArchiveBack) {
  const SharedArchive archive(1);
  Reigning later(archive.folder, {{100}, {101}});
  EXPECT_THROW(Reigning(archive.folder, {{100}}), Error);
  later.commit();
  EXPECT_EQ(archive.restorable(), 1);
}

void confirm_two_and_abort_one(SharedArchive& archive) {
  {
    Reigning first(archive.folder, {{100}}, /*file_bytes=*/1 << 30);
    first.commit();
    first.commit();
    EXPECT_THROW(first.commit([] { throw Unavailable("no standby answers"); }), Unavailable);
  }
  archive.frail.cut_power();
}

TEST(ArchiveReigns, AfterAPowerCutARestoreHasExactlyTheConfirmedCommits) {
  for (std::uint64_t seed = 0; seed < 30; ++seed) {
    SharedArchive archive(seed);
    confirm_two_and_abort_one(archive);
    EXPECT_EQ(archive.restorable(), 2) << seed;
  }
}

TEST(ArchiveReigns, DamageToTheTailAfterAPowerCutIsNeverTakenForATornWrite) {
  int refusals = 0;
  for (std::uint64_t seed = 0; seed < 30; ++seed) {
    SharedArchive archive(seed);
    confirm_two_and_abort_one(archive);
    const PrivateFile tail(archive.folder, archive_tail_name, O_RDWR);
    tail.write(std::string(tail.size(), '\x55'));
    try {
      EXPECT_EQ(archive.restorable(), 2) << seed;
    } catch (const Corrupt&) {
      ++refusals;
    }
  }
  EXPECT_GT(refusals, 0);
}

TEST(ArchiveReigns, ASuccessorKeepsOnlyItsOwnCommitsPastTheLaggingEndOfAnEarlierRelease) {
  for (std::uint64_t seed = 0; seed < 30; ++seed) {
    SharedArchive archive(seed);
    {
      Reigning first(archive.folder, {{100}}, /*file_bytes=*/1 << 30);
      first.commit();
      ArchiveEnd lagging = SlotFile::read<ArchiveEnd>(archive.folder, archive_end_name).value();
      lagging.lags = true;
      first.commit();
      EXPECT_THROW(first.commit([] { throw Unavailable("no standby answers"); }), Unavailable);
      first.writer.reset();
      SlotFile end(archive.folder, archive_end_name, encode(lagging));
      end.write(encode(lagging), /*with_twin=*/true);
      end.force();
    }
    archive.frail.cut_power();
    EXPECT_EQ(archive.restorable(), 3);
    const ArchiveSource source{shared_history, {{100}, {101, 2}}, {Extent{}}};
    ArchiveWriter writer(archive.folder, source, /*file_bytes=*/1 << 30);
    EXPECT_EQ(writer.through(), 2);
    writer.append({2});
    EXPECT_EQ(archive.restorable(), 2);
  }
}

}  // namespace
}  // namespace strake::sim
