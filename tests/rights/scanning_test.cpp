// A scan whose account loses its right halfway.
#include <map>

#include "rights/yard.hpp"

namespace strake::test {
namespace {

using Scanning = Yard;

TEST_F(Scanning, StepsAfterADenialGiveNoObjectAnothersBytesAndSkipNone) {
  std::map<ObjectId, std::string> plates;
  const FileId file = admin.update([&](Transaction& tx) {
    const FileId made = tx.create_file("plates");
    plates.clear();
    for (int i = 0; i < 500; ++i) {
      const std::string text = fmt::format("{:<40000}", i);
      plates.emplace(tx.create(made, bytes_of(text)), text);
    }
    return made;
  });
  must({"grant", "sub", "write", "plates"});
  View view = sub.begin_view(admin.create_revision("issued"));
  Scan<Entry> scan = view.scan(file);
  auto expected = plates.begin();
  const auto is_denied_before_the_end = [&] {
    try {
      for (const auto& [id, bytes] : scan) {
        if (id != expected->first || text_of(bytes) != expected->second) break;
        ++expected;
      }
    } catch (const Denied&) {
      return true;
    }
    return false;
  };
  ASSERT_EQ(scan.next()->id, expected++->first);
  must({"ungrant", "sub", "write", "plates"});
  ASSERT_TRUE(is_denied_before_the_end());
  must({"grant", "sub", "read", "plates"});
  for (int tries = 0; tries < 500; ++tries) {
    if (is_denied_before_the_end()) continue;
    EXPECT_EQ(std::distance(expected, plates.end()), 0);
    break;
  }
}

}  // namespace
}  // namespace strake::test
