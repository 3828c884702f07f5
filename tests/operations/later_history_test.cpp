// A restore or an adoption carries a database on under another history, in the same archive.
#include "folder/lineage_file.hpp"
#include "net/url.hpp"
#include "operations/archive_fixture.hpp"

namespace strake::test {
namespace {

class LaterHistory : public Archive {
 protected:
  // Commits, and stops the server. Returns what a restore must then say.
  [[nodiscard]] std::string go_on() {
    const CommitNumber last = write("in the later history");
    const std::string history = history_folder().filename();
    server.stop();
    return "went on as history " + history + ", to its commit " + std::to_string(last) + " ";
  }
};

TEST_F(LaterHistory, IsNamedAfterARestore) {
  const CommitNumber first = write("first");
  replace_database({"restore", "--archive", archive, backup});
  const auto names_it = go_on();
  EXPECT_THAT(restore(), fails(incomplete, names_it));
  EXPECT_THAT(restore_until(std::to_string(first)), fails(Exit{}, names_it));
}

TEST_F(LaterHistory, IsNamedAfterAnAdoption) {
  server.stop();
  ASSERT_THAT(run_strake({"adopt", server.folder(), "--new-history"}), succeeds());
  server.start();
  const auto names_it = go_on();
  EXPECT_THAT(restore(), fails(incomplete, names_it));
}

TEST_F(LaterHistory, IsNamedWhenItsFilesAreGone) {
  replace_database({"restore", "--archive", archive, backup});
  const fs::path folder = history_folder();
  const auto names_it = go_on();
  fs::remove(newest_file_in(folder));
  EXPECT_THAT(restore(), fails(incomplete, names_it));
}

TEST_F(LaterHistory, IsNamedWithoutItsEndWhenItsNewestFileHasNoCommit) {
  replace_database({"restore", "--archive", archive, backup});
  const fs::path folder = history_folder();
  const CommitNumber last = write("in the later history");
  ASSERT_THAT(ask({"backup", scratch.path() / "later"}), succeeds());  // It begins a file.
  ASSERT_TRUE(eventually([&] { return archived_files(Directory(folder)).size() > 1; }));
  server.stop();
  fs::remove(folder / archive_end_name);
  const std::string history = folder.filename();
  EXPECT_THAT(restore(),
              fails(incomplete, history + ", to its commit " + std::to_string(last) + " "));

  std::vector<CommitNumber> earlier = archived_files(Directory(folder));
  earlier.pop_back();
  for (const CommitNumber file : earlier) fs::remove(folder / archive_file_name(file));
  EXPECT_THAT(restore(), fails(incomplete, "cannot know whether history " + history));
}

TEST_F(LaterHistory, KE7KeepsItsUrlsThroughAnotherRestoreUntilTheKeysAreReplaced) {
  replace_database({"restore", "--archive", archive, backup});
  net::Url printed = net::Url::parse(run_strake({"url", server.folder()}).out);
  ASSERT_TRUE(caught_up());
  replace_database({"restore", "--archive", archive, backup});
  EXPECT_THAT(run_at(printed.to_string(), {"status"}), succeeds());

  ASSERT_TRUE(caught_up());
  server.stop();
  ASSERT_THAT(run_strake({"rekey", server.folder()}), succeeds());
  server.start();
  replace_database({"restore", "--archive", archive, backup});
  printed.server_key = net::Url::parse(run_strake({"url", server.folder()}).out).server_key;
  EXPECT_THAT(run_at(printed.to_string(), {"status"}), fails(denied, "secret"));
}

TEST_F(LaterHistory, KE9IsFollowedByAClustersClientsThoughItsClockIsBehind) {
  replace_database({"restore", "--archive", archive, backup});
  ASSERT_THAT(ask({"backup", target}), succeeds());
  net::Url url = net::Url::parse(server.url());
  url.cluster = lineage_of(Directory(server.folder())).generation;

  const Faults faults;
  faults.turn_on("clock", -3600);
  server.set_flags({});
  for (const Command& source : {Command{target}, Command{"--archive", archive, backup}}) {
    server.stop();
    fs::remove_all(server.folder());
    Command restoring = faults.wrapper();
    for (const Command& words : {strake_command({"restore"}), source, Command{server.folder()}}) {
      restoring.insert(restoring.end(), words.begin(), words.end());
    }
    ASSERT_THAT(run(restoring), succeeds());
    server.start();
    EXPECT_THAT(run_at(url.to_string(), {"get", "empty"}), succeeds());
  }
}

TEST_F(LaterHistory, IsNotNamedWithoutCommits) {
  replace_database({"restore", "--archive", archive, backup});
  ASSERT_TRUE(caught_up());
  server.stop();
  const Ran restored = restore();
  EXPECT_THAT(restored, succeeds());
  EXPECT_EQ(restored.err, "");
}

TEST_F(LaterHistory, NamesNeitherAnEarlierOneNorAnotherDatabase) {
  write("first");
  replace_database({"restore", "--archive", archive, backup});
  back_up_again();
  std::ignore = go_on();
  ServerProcess other({.flags = {"--archive", archive}});
  for (int run = 0; run < 2; ++run, other.restart()) {
    ASSERT_THAT(run_at(other.url(), {"put", "note"}, std::to_string(run)), succeeds());
  }
  other.stop();
  const Ran restored = restore();
  EXPECT_THAT(restored, succeeds());
  EXPECT_EQ(restored.err, "");
}

}  // namespace
}  // namespace strake::test
