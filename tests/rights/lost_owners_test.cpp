// The owners of pages in backups, and finding those that an earlier release lost or never had.
#include <fstream>

#include <nlohmann/json.hpp>

#include "api/connect/connect.hpp"
#include "backup/format.hpp"
#include "backup/take.hpp"
#include "engine/writing/work.hpp"
#include "rights/yard.hpp"

namespace strake::test {
namespace {

class OwnersInBackups : public Yard {
 public:
  void restore() {
    server.stop();
    std::filesystem::remove_all(server.folder());
    EXPECT_THAT(run_strake({"restore", copy, server.folder()}).err,
                testing::Not(HasSubstr("manifest")));
    server.start();
  }

  [[nodiscard]] std::uint64_t listed(const char* figure) const {
    return nlohmann::json::parse(ask({"ls", "--json"}).out).at(figure);
  }

  void expect_deck_denied() {
    Database fresh = Database::connect(sub_url);
    EXPECT_THAT([&] { std::ignore = read(fresh, deck.scan); }, is_denied("strake ls --survey"));
  }

  void expect_rights_hold() {
    Database fresh = Database::connect(sub_url);
    EXPECT_TRUE(read(fresh, deck.scan) == deck.text(scan_size));
    everyday_edit(fresh);
    EXPECT_THAT([&] { std::ignore = read(fresh, secret.scan); }, is_denied("secret"));
    EXPECT_EQ(listed("unsurveyed_bytes"), 0);
  }

  const std::filesystem::path copy = home.path() / "backup";
};

TEST_F(OwnersInBackups, NoReplyHasThoseOfMoreThanSoManyExtents) {
  constexpr std::size_t extents_per_reply = 1024;
  admin.update([&](Transaction& tx) {
    for (std::size_t i = 0; i < extents_per_reply; ++i) tx.create_file(std::to_string(i));
  });
  const ObjectId last = admin.update([&](Transaction& tx) {
    ObjectId id{};
    for (PageId i = 0; i < 2 * extent_pages; ++i)
      id = tx.create(deck.file, bytes_of(deck.text(sketch_size)));
    return id;
  });
  std::size_t replies = 0;
  api::connect(server.url(), {})->list_owners({.known = true}, [&](const protocol::Owners& some) {
    ASSERT_FALSE(some.known.empty());
    EXPECT_LT(some.known.back().extent - some.known.front().extent, extents_per_reply);
    ++replies;
  });
  EXPECT_EQ(replies, 2);

  must({"backup", copy});
  restore();
  Database fresh = Database::connect(sub_url);
  EXPECT_EQ(read(fresh, last), deck.text(sketch_size));
  expect_rights_hold();
}

TEST_F(OwnersInBackups, AnUploadThatIsPublishedDuringOneIsStillAnUpload) {
  std::optional<Upload> upload = admin.upload();
  upload->append(bytes_of(deck.text(scan_size)));
  const std::uint64_t uploaded = listed("upload_bytes");
  ASSERT_GT(uploaded, 0);
  const auto client = api::connect(server.url(), {});
  backup::take(*client, *client, copy, [&](std::uint64_t /*done*/, std::uint64_t /*total*/) {
    if (upload) admin.update([&](Transaction& tx) { tx.create(deck.file, *upload); });
    upload.reset();
  });
  restore();
  EXPECT_GE(listed("upload_bytes"), uploaded * 9 / 10);
}

class LostOwners : public OwnersInBackups {
 public:
  // Restores a backup that lacks those owners.
  void lose(const std::function<bool(Owner)>& is_lost) {
    must({"backup", copy});
    const Directory folder(copy);
    std::vector<ExtentOwners> all;
    backup::BackupReader(copy).read_owners([&](ExtentOwners it) { all.push_back(std::move(it)); });
    RecordReader manifest(folder, manifest_name, backup::manifest_kind);
    std::ignore = manifest.next<backup::Manifest>();
    std::ignore = manifest.next<std::uint64_t>();
    std::ignore = manifest.next<std::vector<backup::SavedRevision>>();
    std::ignore = manifest.next<std::vector<backup::UnsavedRevision>>();
    std::ignore = manifest.next<std::vector<RevisionExpiry>>();
    std::ignore = manifest.next<RecordPoint>();
    RecordWriter rest(folder, manifest_name, backup::manifest_kind, manifest.end());
    for (ExtentOwners& of_extent : all) {
      std::ranges::replace_if(of_extent.owners, is_lost, Owner());
      rest.add(of_extent);
    }
    rest.seal();
    restore();
  }
  void lose_all() {
    lose([](Owner /*any*/) { return true; });
  }

  // Damages or mends the stored page that has the deck's large objects.
  void flip_page() {
    const std::filesystem::path images = server.folder() / "pages" / "images";
    const std::string stored = read_file(images);
    if (!place_) place_ = stored.find(landmark);
    std::fstream file(images, std::ios::in | std::ios::out | std::ios::binary);
    ASSERT_TRUE(file.seekp(static_cast<std::streamoff>(*place_))
                    .put(static_cast<char>(stored.at(*place_) ^ 1))
                    .flush());
  }

  void lose_all_and_damage_a_page() {
    admin.update([&](Transaction& tx) {
      ASSERT_EQ(page_of(tx.create_near(deck.scan, bytes_of(landmark))), page_of(deck.scan));
    });
    lose_all();
    server.stop();
    flip_page();
    server.start();
  }

  const Command granting{"grant", "sub", "read", "totals"};

 private:
  static constexpr std::string_view landmark = "THE NOTE BESIDE THE SCAN";
  std::optional<std::size_t> place_;
};

TEST_F(LostOwners, ASurveyMendsAnObjectWhoseUploadsRecordLostItsOwner) {
  lose([](Owner owner) { return owner.kind() == Owner::Kind::published; });
  expect_deck_denied();
  must({"ls", "--survey"});
  expect_rights_hold();
  EXPECT_THAT(ask(granting).err, testing::Not(HasSubstr("reads all of it")));
}

TEST_F(LostOwners, ASurveyMendsWhatAnEarlierOneLeftToNobody) {
  lose_all();
  const auto client = api::connect(server.url(), {});
  client->list_owners({}, [&](const protocol::Owners& some) {
    client::Work update(*client, {});
    for (const auto [first, count] : some.unknown) {
      for (PageId i = 0; i < count; ++i) update.name_owner({first + i, {Owner::Kind::nobody, 0}});
    }
    update.commit();
  });
  expect_deck_denied();
  must({"ls", "--survey"});
  expect_rights_hold();
}

TEST_F(LostOwners, ASurveyThatMeetsDamageFailsAndCanBeRepeated) {
  lose_all_and_damage_a_page();
  EXPECT_THAT(ask(granting), fails(corrupt, "strake lost"));
  server.stop();
  flip_page();
  server.start();
  must(granting);
  expect_rights_hold();
}

TEST_F(LostOwners, DamageThatOnlyARevisionStillHasBarsNoGrant) {
  lose_all_and_damage_a_page();
  std::ignore = admin.create_revision("damaged");
  EXPECT_THAT(ask({"lost", "--erase"}), fails(corrupt, ""));
  const Ran granted = ask(granting);
  EXPECT_THAT(granted, succeeds());
  EXPECT_THAT(granted.err, HasSubstr("a revision is damaged"));
  Database fresh = Database::connect(sub_url);
  EXPECT_TRUE(fresh.view([&](View& view) { return view.lookup(deck.index, deck.key(1400)); }));
}

TEST_F(LostOwners, WhatIsPutBackAfterASurveyGetsItsOwner) {
  lose_all_and_damage_a_page();
  must({"lost", "--erase"});
  must(granting);
  server.stop();
  flip_page();
  server.start();
  must({"lost", "--put-back"});
  Database fresh = Database::connect(sub_url);
  EXPECT_TRUE(read(fresh, deck.scan) == deck.text(scan_size));
}

}  // namespace
}  // namespace strake::test
