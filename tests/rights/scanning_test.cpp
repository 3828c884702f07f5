// Scans that are stepped again after their account has been refused something.
#include <map>

#include "rights/changed_client.hpp"

namespace strake::test {
namespace {

class Scanning : public ChangedClient {
 protected:
  Scanning() { must({"grant", "sub", "write", "plates"}); }

  // Goes on with the scan, which must give the next plates in order until it throws.
  void scan_on(Scan<Entry>& scan) {
    for (const auto& [id, bytes] : scan) {
      ASSERT_TRUE(next != plates.end() && id == next->first && text_of(bytes) == next->second);
      ++next;
    }
  }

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
  std::map<ObjectId, std::string>::iterator next = plates.begin();
};

TEST_F(Scanning, OneThatIsDeniedAnObjectsChunksStaysAtThatObject) {
  const auto forbidden = std::next(plates.begin(), 10);
  const auto forger = api::connect(server.url(), {});
  client::Work update(*forger, {});
  update.put(forbidden->first, Kind::stub, stored(secret.sketch).bytes());
  update.commit();
  View view = sub.begin_view();
  Scan<Entry> scan = view.scan(file);
  for (int tries = 0; tries < 20; ++tries) EXPECT_THROW(scan_on(scan), Denied);
  EXPECT_TRUE(next == forbidden);
}

TEST_F(Scanning, OneThatHasLostItsRightStaysFailedWhenThatComesBack) {
  View view = sub.begin_view(admin.create_revision("issued"));
  Scan<Entry> scan = view.scan(file);
  ASSERT_EQ(scan.next()->id, next++->first);
  must({"ungrant", "sub", "write", "plates"});
  EXPECT_THROW(scan_on(scan), SnapshotExpired);
  must({"grant", "sub", "read", "plates"});
  for (int tries = 0; tries < 20; ++tries) EXPECT_THROW(std::ignore = scan.next(), SnapshotExpired);
}

}  // namespace
}  // namespace strake::test
