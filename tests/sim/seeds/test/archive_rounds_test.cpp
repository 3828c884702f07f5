#include <gtest/gtest.h>

#include "folder/archive_writer.hpp"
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

}  // namespace
}  // namespace strake::sim
