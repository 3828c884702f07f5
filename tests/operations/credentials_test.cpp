// What becomes of keys and accounts: in backups and archives, when damaged, and when replaced.
#include <unistd.h>

#include "folder/folder.hpp"
#include "operations/archive_fixture.hpp"

namespace strake::test {
namespace {

using Credentials = Archive;

std::string url_of(const fs::path& folder, const ServerProcess& server) {
  return run_strake({"url", folder, "--address", server.port().address()}).out;
}

TEST_F(Credentials, AV5ARekeyThatCannotWriteTheKeysEndsNoUrl) {
  replace_database({"restore", backup});
  server.stop();
  const fs::path obstacle = server.folder() / draft_of("keys.json");
  fs::create_directory(obstacle);
  EXPECT_THAT(run_strake({"rekey", server.folder()}), fails(disk_error, obstacle));
  fs::remove(obstacle);
  server.start();
  EXPECT_THAT(ask({"status"}), succeeds());
}

TEST_F(Credentials, E19ACopyHoldsNoSecretOfTheLiveServer) {
  const std::string online = server.add_user("online", "read-write");
  server.stop();
  const std::string offline = server.add_user("offline", "read-write");
  const Keys live = Folder(server.folder()).keys();
  for (const std::string& secret :
       {live.signing, live.accounts, net::Url::parse(server.url()).secret,
        net::Url::parse(online).secret, net::Url::parse(offline).secret}) {
    EXPECT_EQ(run({"grep", "-rqF", secret, backup, archive}).code, 1);
  }
  server.start();
  ASSERT_THAT(restore(), succeeds());
  EXPECT_THAT(run_at(url_of(target, server), {"status"}), fails(denied, "secret"));
}

TEST_F(Credentials, EveryUrlSurvivesRestores) {
  std::vector urls{server.url()};
  for (int i = 0; i < 2; ++i) {
    back_up_again();
    replace_database({"restore", backup});
    urls.push_back(url_of(server.folder(), server));
    for (const std::string& url : urls) EXPECT_THAT(run_at(url, {"status"}), succeeds());
  }
  ASSERT_THAT(run_strake({"user", "revoke", server.folder(), "admin"}), succeeds());
  for (const std::string& url : urls)
    EXPECT_THAT(run_at(url, {"status"}), fails(denied, "revoked"));
}

TEST_F(Credentials, E19EveryKeyCanBeReplacedAndStaysSoAfterARestore) {
  replace_database({"restore", backup});
  back_up_again();
  const Keys before = Folder(server.folder()).keys();
  EXPECT_THAT(run_strake({"rekey", server.folder()}), fails(folder_in_use, ""));
  server.stop();
  ASSERT_THAT(run_strake({"rekey", server.folder()}), succeeds());
  const Keys after = Folder(server.folder()).keys();
  EXPECT_TRUE(before.tls != after.tls && before.signing != after.signing &&
              before.accounts != after.accounts);

  const std::string fresh = url_of(server.folder(), server);
  net::Url old_secret = net::Url::parse(fresh);
  old_secret.secret = net::Url::parse(server.url()).secret;
  const auto expect_only_fresh = [&] {
    EXPECT_THAT(run_at(fresh, {"status"}), succeeds());
    EXPECT_THAT(run_at(old_secret.to_string(), {"status"}), fails(denied, "secret"));
  };
  server.start();
  expect_only_fresh();
  replace_database({"restore", "--archive", archive, backup});
  expect_only_fresh();
}

TEST(CredentialFiles, E15EveryFlippedBitIsNoticed) {
  const TempFolder folder;
  Folder::create(folder.path());
  const std::string sound = read_file(folder.path() / "keys.json");
  for (std::size_t bit = 0; bit < 8 * (sound.size() - 1); ++bit) {  // But for the last newline.
    std::string damaged = sound;
    damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ (1 << (bit % 8)));
    ASSERT_THROW(std::ignore = parse_keys(damaged), Malformed) << bit;
  }
}

TEST_F(Credentials, E15DamageIsAProblemUntilItIsPutRight) {
  const fs::path path = server.folder() / "keys.json";
  const std::string sound = read_file(path);
  std::string damaged = sound;
  char& digit = damaged.at(sound.find("signing") + 20);
  digit = digit == '0' ? '1' : '0';
  write_file(path, damaged);
  ASSERT_TRUE(reports(path));
  std::ignore = ask({"backup", scratch.path() / "meanwhile"});
  write_file(path, sound);
  EXPECT_TRUE(healthy());

  server.stop();
  write_file(path, damaged);
  EXPECT_THAT(run_strake({"verify", server.folder()}), fails(corrupt, path));
  EXPECT_THAT(run_serve(server.folder()), fails(corrupt, path));
  write_file(path, sound);
  server.start();
}

TEST(CredentialFiles, E18KeepTheirOwnerAndModeWhenChanged) {
  const TempFolder folder;
  Folder::create(folder.path());
  const fs::path path = folder.path() / "keys.json";
  fs::permissions(path, fs::perms::group_read, fs::perm_options::add);
  std::ignore = chown(path.c_str(), 12345, 12345);  // Only root can.
  const auto access = [&] { return run({"stat", "--format=%u %g %a", path}).out; };
  const std::string before = access();
  ASSERT_THAT(run_strake({"rekey", folder.path()}), succeeds());
  EXPECT_EQ(access(), before);
}

}  // namespace
}  // namespace strake::test
