// Upgrades a database of format 3, whose accounts are in a file. See README.md.
#include <set>

#include <fmt/format.h>

#include "accounts/accounts.hpp"
#include "base/codec.hpp"
#include "folder/folder.hpp"
#include "net/url.hpp"
#include "operations/fixture.hpp"

namespace strake::test {
namespace {

class InheritedAccounts : public testing::Test {
 public:
  void SetUp() override {
    const fs::path packed = fs::path(STRAKE_FIXTURES) / "format-3-accounts.tar.xz";
    ASSERT_THAT(
        run({STRAKE_CMAKE, "-E", "chdir", copy.path(), STRAKE_CMAKE, "-E", "tar", "xf", packed}),
        succeeds());
    server.stop();
    fs::remove_all(db);
    fs::rename(copy.path() / "database", db);
    ASSERT_THAT(run_strake({"adopt", db, "--current"}), succeeds());
  }

  [[nodiscard]] std::string url(const std::string& name) const {
    net::Url url = net::Url::parse(read_file(copy.path() / (name + ".url")));
    url.address = net::Address::parse(server.port().address());
    return url.to_string();
  }

  void expect_only(const std::set<std::string>& valid) const {
    for (const std::string name : {"admin", "veteran", "veteran-before-restore", "reader", "leaver",
                                   "mover", "mover-before-move"}) {
      EXPECT_THAT(run_at(url(name), {"get", "third"}),
                  valid.contains(name) ? prints("third") : fails(denied, "revoked"))
          << name;
    }
  }

  [[nodiscard]] std::string root() const { return read_file(db / "state/root"); }

  TempFolder copy;
  ServerProcess server;
  const fs::path db = server.folder();
  const fs::path file = db / "accounts.json";
  const std::string listing =
      fmt::format("{:25}administrator\n{:25}administrator\n{:25}read-only\n{:25}read-write\n",
                  "admin", "mover", "reader", "veteran");
};

TEST_F(InheritedAccounts, AreImportedWholeAndTheirFilesRemoved) {
  server.start();
  server.restart();
  expect_only({"admin", "veteran", "veteran-before-restore", "reader", "mover"});
  EXPECT_THAT(run_at(url("reader"), {"put", "fourth"}), fails(denied, "read"));
  EXPECT_THAT(run_strake({"user", "list", db}), prints(listing));
  for (const auto& entry : fs::directory_iterator(db)) {
    EXPECT_THAT(entry.path().filename().string(), testing::Not(testing::StartsWith("accounts")));
  }
  EXPECT_EQ(root().at(20), 7) << "older servers refuse this format";
}

TEST_F(InheritedAccounts, AreListedWithoutAnUpgrade) {
  const std::string before = root();
  EXPECT_THAT(run_strake({"user", "list", db}), prints(listing));
  EXPECT_THAT(run_strake({"url", db, "--address", server.port().address()}),
              prints(url("admin") + '\n'));
  EXPECT_THAT(run_strake({"verify", db}), succeeds());
  EXPECT_EQ(root(), before);
}

// A restore stands in for that server, since it too has the folder's identity and refuses commands.
TEST_F(InheritedAccounts, AreLeftAloneWhileAnEarlierReleaseServesThem) {
  const fs::path old = copy.path() / "old";
  const fs::path backup = copy.path() / "backup";
  const std::string old_root = root();
  const std::string old_accounts = read_file(file);
  fs::copy(db, old, fs::copy_options::recursive);
  server.start();
  ASSERT_THAT(run_at(url("admin"), {"backup", backup}), succeeds());
  server.stop();
  fs::remove_all(db);
  ASSERT_THAT(run_strake({"restore", backup, db}), succeeds());
  server.start();

  const auto served = Folder(old).announce(net::Address::parse(server.port().address()));
  EXPECT_THAT(run_strake({"user", "revoke", old, "veteran"}), fails(denied, "earlier release"));
  EXPECT_THAT(run_strake({"user", "add", old, "ann"}), fails(denied, "earlier release"));
  EXPECT_THAT(run_strake({"rekey", old}), fails(folder_in_use, "in use"));
  EXPECT_EQ(read_file(old / "state/root"), old_root);
  EXPECT_EQ(read_file(old / "accounts.json"), old_accounts);
}

TEST_F(InheritedAccounts, AreImportedByACommandAndTheirFileNeverCountsAgain) {
  const std::string older = read_file(file);
  ASSERT_THAT(run_strake({"user", "revoke", db, "veteran"}), succeeds());
  EXPECT_FALSE(fs::exists(file));
  write_file(file, older);
  EXPECT_THAT(run_strake({"user", "list", db}),
              prints(testing::Not(testing::HasSubstr("veteran"))));
  server.start();
  expect_only({"admin", "reader", "mover"});
}

TEST_F(InheritedAccounts, ThatAreDamagedOrMissingStopTheUpgradeBeforeAnyChange) {
  const std::string before = root();
  const std::string sound = read_file(file);
  const auto expect_refusals = [&] {
    EXPECT_THAT(run_serve(db), fails(corrupt, file));
    EXPECT_THAT(run_strake({"user", "add", db, "ann"}), fails(corrupt, file));
    EXPECT_THAT(run_strake({"verify", db}), fails(corrupt, file));
  };
  write_file(file, "{");
  expect_refusals();
  fs::remove(file);
  expect_refusals();
  EXPECT_EQ(root(), before);
  write_file(file, sound);
  server.start();
  EXPECT_THAT(run_strake({"user", "list", db}), prints(listing));
}

TEST_F(InheritedAccounts, ShowEveryFlippedBit) {
  const std::string sound = read_file(file);
  for (std::size_t bit = 0; bit < 8 * (sound.size() - 1); ++bit) {  // But for the last newline.
    std::string damaged = sound;
    damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ (1 << (bit % 8)));
    ASSERT_THROW(std::ignore = parse_accounts(damaged), Malformed) << bit;
  }
}

}  // namespace
}  // namespace strake::test
