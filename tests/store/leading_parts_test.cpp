// The memory that the leading parts of an unfinished transaction keep.
#include <gtest/gtest.h>

#include "store/log/reassembler.hpp"
#include "store/log/writer.hpp"

namespace strake::storage {
namespace {

class StoreLeadingParts : public testing::Test {
 protected:
  static constexpr std::size_t chunk = 128 << 10;
  static constexpr std::size_t part_bytes = 16 << 10;
  static constexpr PageId parts = 100;
  static constexpr TransactionId save{.sequence = 1};

  static Redo put(PageId page, std::size_t size) {
    RedoBuilder redo;
    redo.put(object_id(page, 0), Kind::plain, std::vector(size, static_cast<std::byte>(page)));
    return redo.finish();
  }

  // The group is then dropped, as if it had been folded.
  void read(LogRecord record) {
    Group group{.begin = {address}};
    group.records.push_back(std::move(record));
    auto [room, bytes] = memory.take(round_up(group_header + encoded_size(group.records)));
    encode_into(room.data() + group_header, group.records);
    group.bytes = std::move(bytes);
    group.end = {address += room.size()};
    copied += reassembler.read(group, [&]<class Item>(const Item& item) {
      if constexpr (std::is_same_v<Item, Reassembled>) last = item;
    });
  }

  TailMemory memory{chunk};
  Reassembler reassembler;
  Reassembled last;
  std::uint64_t address = 0;
  std::uint64_t copied = 0;
};

TEST_F(StoreLeadingParts, AL3ALargeSaveKeepsLittleOfOthersLog) {
  // So that every chunk that is not kept ends as a spare.
  std::vector<Buffer> chunks(std::size_t{2} * parts);
  for (Buffer& each : chunks) each = memory.take(chunk).keeper;
  chunks.clear();

  CommitNumber commit = 0;
  for (PageId page = 1; page <= parts; ++page) {
    read(PartRecord{save, put(page, part_bytes)});
    for (int i = 0; i < 2; ++i) read(CommitRecord{{}, ++commit, put(1000, 3 * part_bytes)});
  }
  const std::uint64_t all = 2 * chunk * parts;
  EXPECT_LE(all - memory.trim(all), 6 * chunk);

  read(CommitRecord{save, ++commit, Redo()});
  ASSERT_EQ(last.parts.size(), parts + 1);
  for (PageId page = 1; page <= parts; ++page) {
    const Reassembled::Part& part = last.parts[page - 1];
    EXPECT_TRUE(std::ranges::equal(part.logged.bytes(), put(page, part_bytes).encoded().bytes()));
    EXPECT_EQ(part.redo.encoded().data(), part.logged.data());
  }
}

TEST_F(StoreLeadingParts, SavesThatHaveTheLogToThemselvesAreNotCopied) {
  for (PageId page = 1; page <= parts; ++page) {
    read(PartRecord{save, put(page, 3 * part_bytes)});
    read(PartRecord{{.sequence = 2}, put(parts + page, 3 * part_bytes)});
  }
  EXPECT_EQ(copied, 0U);
}

}  // namespace
}  // namespace strake::storage
