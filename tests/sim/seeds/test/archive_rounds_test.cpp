#include <gtest/gtest.h>

#include "archive/writer.hpp"
#include "operations/excerpts.hpp"
#include "sim/seeds/frail_folder.hpp"

namespace strake::sim {
namespace {

TEST(ArchiveRounds, AGroupOfAnySizeTakesOneForceBesideTheLogAndOneAfterIt) {
  Dice dice(1);
  FrailFolder folder(dice);
  const ArchiveSource source{7, {{.id = 100}}};
  ArchiveWriter writer(Directory(folder.path()), source, /*file_bytes=*/1 << 30);
  writer.append({});
  writer.use_tail();
  std::string steps;
  folder.before = [&](const SimDisk::Operation& operation) {
    if (operation.kind == SimDisk::Operation::Kind::force) steps += "force ";
    return false;
  };
  constexpr std::uint64_t largest = StoreOptions().group_bytes;
  for (CommitNumber after = 0; after < 40; ++after) {
    const std::size_t size = dice.percent(30) ? largest : dice.scale(1, largest);
    steps.clear();
    writer.append(test::excerpt_after(after, size), [&] { steps += "log "; });
    ASSERT_EQ(steps, "force log force ") << size;
    writer.tidy(/*all=*/false, std::launch::deferred);
  }
}

TEST(ArchiveRounds, InAClusterTooAndFewForcesComeBetweenGroups) {
  Dice dice(1);
  FrailFolder folder(dice);
  const ArchiveSource source{.history = 7, .epochs = {{.id = 100}}, .replicated = true};
  ArchiveWriter writer(Directory(folder.path()), source, /*file_bytes=*/1 << 30);
  writer.append({});
  writer.use_tail(1 << 20);
  std::string steps;
  int forces = 0;
  folder.before = [&](const SimDisk::Operation& operation) {
    if (operation.kind != SimDisk::Operation::Kind::force) return false;
    steps += "force ";
    ++forces;
    return false;
  };
  for (CommitNumber after = 0; after < 1000; ++after) {
    steps.clear();
    writer.append(test::excerpt_after(after, 100), [&] { steps += "log "; });
    ASSERT_EQ(steps, "force log force ") << after;
    writer.tidy(/*all=*/false, std::launch::deferred);
  }
  EXPECT_LT(forces, 2050);
}

}  // namespace
}  // namespace strake::sim
