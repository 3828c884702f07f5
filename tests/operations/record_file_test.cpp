#include "files/record_file.hpp"

#include <numeric>
#include <random>

#include "operations/fixture.hpp"

namespace strake::test {
namespace {

// A file of these payloads as the format has it, with each checksum taken in one go.
std::string framed(const std::vector<Buffer>& payloads) {
  std::string file;
  std::uint64_t chain = 0;
  for (const Buffer& payload : payloads) {
    chain = storage::checksum(payload.bytes(), chain);
    const auto size = static_cast<std::uint32_t>(payload.size());
    for (const Buffer& field : {encode(chain), encode(size), encode(~size), payload}) {
      file += text_of(field.bytes());
    }
  }
  return file;
}

TEST(RecordFile, AS5FramesThatAreWrittenInPiecesHaveTheFormatsBytes) {
  constexpr FileKind kind = {'A', 'N', 'Y', 'T', 'H', 'I', 'N', 'G'};
  struct Stamp {
    std::uint64_t kind = 0;
    std::uint32_t version = 0;
  };
  const TempFolder folder;
  RecordWriter writer(Directory(folder.path()), "records", kind);
  std::vector payloads{encode(Stamp{std::bit_cast<std::uint64_t>(kind), record_format})};

  std::vector<std::size_t> sizes(1100);  // The checksum has several ways with short inputs.
  std::iota(sizes.begin(), sizes.end(), 0);
  sizes.insert(sizes.end(), {(512 << 10) - 1, 512 << 10, (3 << 20) + 1});
  std::minstd_rand random(sizes.size());
  for (const std::size_t size : sizes) {
    std::string text(size, 0);
    std::ranges::generate(text, [&] { return static_cast<char>(random()); });
    const std::vector record(1 + size % 3, Buffer::copy(bytes_of(text)));
    writer.add(record);
    payloads.push_back(encode(record));
    if (size % 500 == 0) writer.force();
  }
  writer.seal();
  payloads.emplace_back();

  const std::string expected = framed(payloads);
  EXPECT_EQ(writer.end().offset, expected.size());
  EXPECT_TRUE(read_file(folder.path() / "records") == expected);
}

}  // namespace
}  // namespace strake::test
