#include <fstream>

#include "api/connect/connect.hpp"
#include "backup/take.hpp"
#include "operations/archive_fixture.hpp"

namespace strake::test {
namespace {

using Backup = Operations;

TEST_F(Backup, RestoresEverythingAndReusesNoId) {
  const std::vector<ObjectId> used = use_up_ids();
  const Contents before = contents_of(db);
  ASSERT_THAT(ask({"backup", backup}), succeeds());
  EXPECT_THAT(run_strake({"verify", backup}), prints(StartsWith("ok: a backup")));
  replace_database({"restore", backup});
  EXPECT_EQ(contents_of(db), before);
  expect_fresh_ids(db, used);
}

TEST_F(Backup, HoldsOneStateWhileOthersCommit) {
  std::atomic<int> commits = 0;
  std::jthread writer([&](const std::stop_token& stop) {
    for (Database mine = connect(); !stop.stop_requested(); ++commits) {
      const std::string value = std::to_string(commits);
      mine.update([&](Transaction& tx) {
        tx.write(parts.front(), bytes_of(value));
        tx.write(tx.lookup("empty").value(), bytes_of(value));
      });
    }
  });
  ASSERT_TRUE(eventually([&] { return commits > 0; }));
  ASSERT_THAT(ask({"backup", backup}), succeeds());
  writer = {};
  replace_database({"restore", backup});
  db.view(
      [&](View& view) { EXPECT_EQ(text(view, parts.front()), text(view, *view.lookup("empty"))); });
}

class InterruptedBackup : public Operations {
 public:
  // More than a scan asks for ahead.
  InterruptedBackup() {
    db.update([&](Transaction& tx) {
      bulk.clear();
      for (int i = 0; i < 4000; ++i) bulk.push_back(tx.create(file, bytes_of(noise(1900))));
    });
  }

  // Calls `interrupt` whenever a view has given that many pages.
  void take(std::uint64_t pages, const std::function<void()>& interrupt) const {
    const auto client = api::connect(server.url(), {});
    backup::take(*client, *client, backup, [&](std::uint64_t done, auto /*total*/) {
      if (done == pages) interrupt();
    });
  }

  void end_its_snapshot() const {
    const auto now = status();
    for (const auto& view : now.at("snapshots")) {
      std::ignore =
          ask({"end", view.at("session").dump(), "--snapshot", view.at("snapshot").dump()});
    }
  }

  std::vector<ObjectId> bulk;
};

TEST_F(InterruptedBackup, Q3CarriesOnAndEndsAsOneState) {
  std::size_t round = 0;
  take(150, [&] {
    if (++round > 4) return;
    // It changes, empties and adds pages, on both sides of where the backup has come to.
    db.update([&](Transaction& tx) {
      tx.write(parts[round], bytes_of(noise(10)));
      for (std::size_t i = round * 10; i < bulk.size(); i += 200) {
        for (std::size_t j = 0; j < 10; ++j) tx.erase(bulk[i + j]);
      }
      tx.create(tx.create_file(std::to_string(round)), bytes_of(noise(5000)));
    });
    if (round % 2 == 0) {
      end_its_snapshot();
    } else {
      server.restart();
    }
  });
  ASSERT_GT(round, 4);
  const Contents before = contents_of(db);
  EXPECT_THAT(run_strake({"verify", backup}), succeeds());
  replace_database({"restore", backup});
  EXPECT_TRUE(contents_of(db) == before);
}

TEST_F(InterruptedBackup, LacksARevisionThatWasDroppedBeforeItsLastView) {
  const Revision dropped = db.create_revision("B");
  db.update([&](Transaction& tx) {
    for (const ObjectId id : bulk) tx.write(id, bytes_of("in the second B"));
  });
  std::optional<Revision> second;
  std::uint64_t last = 0;
  const auto client = api::connect(server.url(), {});
  backup::take(*client, *client, backup, [&](std::uint64_t done, std::uint64_t /*total*/) {
    // The count starts again once it has the first revision.
    if (second || done > std::exchange(last, done)) return;
    db.drop_revision(dropped);
    second = db.create_revision("B");
    server.restart();
  });
  const Contents before = contents_of(db);
  replace_database({"restore", backup});
  ASSERT_THAT(db.revisions(),
              testing::ElementsAre(testing::Field(&RevisionInfo::revision, second.value())));
  EXPECT_TRUE(contents_of(db, Revision{"B"}) == before);
}

TEST_F(InterruptedBackup, GivesUpIfNoViewLastsAndLeavesNothing) {
  EXPECT_THROW(take(150, [&] { end_its_snapshot(); }), SnapshotExpired);
  EXPECT_FALSE(fs::exists(backup));
}

class Returning : public Backup, public testing::WithParamInterface<int> {};

// H3, with and without new commits that reuse the old versions' numbers.
TEST_P(Returning, ClientDropsItsCacheAndItsOutcomes) {
  ASSERT_THAT(ask({"backup", backup}), succeeds());
  const TransactionId id = db.new_transaction_id();
  db.update([&](Transaction& tx) { tx.write(parts[0], bytes_of("lost")); }, {.id = id});
  for (int i = 1; i < 100; ++i) set(db, parts[i], "lost");
  ASSERT_EQ(text(db, parts[0]), "lost");

  replace_database({"restore", backup});
  Database other = connect();
  for (int i = 0; i < GetParam(); ++i) set(other, parts.back(), std::to_string(i));
  for (int i = 0; i < 100; ++i) EXPECT_EQ(text(db, parts[i]), "part " + std::to_string(i));
  EXPECT_EQ(db.counters().restores, 1);
  EXPECT_THROW(db.outcome(id), HistoryDiscarded);
}
INSTANTIATE_TEST_SUITE_P(Backup, Returning, testing::Values(0, 200));

// H20.
TEST_F(Backup, ThatIsDamagedNeitherVerifiesNorRestores) {
  const fs::path another = scratch.path() / "another";
  ASSERT_THAT(ask({"backup", backup}), succeeds());
  set(db, parts[0], "PART 0");
  ASSERT_THAT(ask({"backup", another}), succeeds());
  const auto expect_refusal = [&](const fs::path& path) {
    EXPECT_THAT(run_strake({"verify", backup}), fails(corrupt, path));
    EXPECT_THAT(run_strake({"restore", backup, target}), fails(corrupt, path));
    EXPECT_FALSE(fs::exists(target));
  };
  for (const fs::path& path : {backup / "manifest", backup / "pages-000000"}) {
    const std::string sound = read_file(path);
    for (const std::size_t at :
         {0UL, 9UL, 28UL, sound.size() / 2, sound.size() - 16, sound.size() - 1}) {
      SCOPED_TRACE(at);
      flip_byte(path, at);
      expect_refusal(path);
      EXPECT_THAT(run_strake({"verify", backup}), fails(corrupt, " at byte "));
      write_file(path, sound.substr(0, at));
      expect_refusal(path);
      write_file(path, sound);
    }
    fs::remove(path);
    expect_refusal(path);
    write_file(path, sound);
  }
  write_file(backup / "pages-000000", read_file(another / "pages-000000"));
  expect_refusal(backup / "pages-000000");
}

TEST_F(Backup, AndRestoreLeaveAFolderThatIsInUseAlone) {
  ASSERT_THAT(ask({"backup", backup}), succeeds());
  EXPECT_THAT(ask({"backup", backup}), fails(wrong_folder, "not empty"));
  EXPECT_THAT(run_strake({"restore", backup, server.folder()}), fails(wrong_folder, "not empty"));
  EXPECT_THAT(run_strake({"verify", backup}), succeeds());
  server.restart();
  EXPECT_EQ(text(db, parts[0]), "part 0");
}

TEST_F(Backup, RestoreThatIsKilledCannotBeServed) {
  ASSERT_THAT(ask({"backup", backup}), succeeds());
  // It stops for good at a pipe that nobody writes to.
  fs::remove(backup / "pages-000000");
  ASSERT_THAT(run({"mkfifo", backup / "pages-000000"}), succeeds());
  {
    const Process restoring(strake_command({"restore", backup, target}));
    ASSERT_TRUE(eventually([&] { return fs::exists(target / "state/root"); }));
  }
  EXPECT_THAT(run_serve(target), fails(wrong_folder, "no database"));
  EXPECT_THAT(run_strake({"verify", target}), fails(wrong_folder, "no database"));
}

// A restore that waits for good at a pipe, once it has made its store.
class StalledRestore : public Backup {
 public:
  void SetUp() override {
    ASSERT_THAT(ask({"backup", backup}), succeeds());
    const fs::path piped = scratch.path() / "piped";
    fs::create_directory(piped);
    fs::copy(backup / "manifest", piped);
    ASSERT_THAT(run({"mkfifo", piped / "pages-000000"}), succeeds());
    restoring.emplace(strake_command({"restore", piped, target}));
    ASSERT_TRUE(eventually([&] { return fs::exists(target / "state/root"); }));
  }

  [[nodiscard]] Ran try_again() const { return run_strake({"restore", backup, target}); }

  std::optional<Process> restoring;
};

TEST_F(StalledRestore, AF6IsClearedAwayByTheNextOnceItIsKilled) {
  EXPECT_THAT(try_again(), fails(wrong_folder, "another command"));
  restoring.reset();
  write_file(target / "log/note", "mine");
  EXPECT_THAT(try_again(), fails(wrong_folder, "log/note"));
  EXPECT_TRUE(fs::exists(target / "state/root"));
  fs::remove(target / "log/note");
  ASSERT_THAT(try_again(), succeeds());
  EXPECT_THAT(run_strake({"verify", target}), prints(StartsWith("ok: a database")));
}

TEST_F(StalledRestore, AF6WhatWasFinishedIsNeverClearedAway) {
  restoring.reset();
  const std::string list = read_file(target / "unfinished");
  for (const std::string last : {"keys.json", "manifest"}) {
    write_file(target / last, "whole");
    write_file(target / "unfinished", list + last + '\n');
    EXPECT_THAT(try_again(), fails(wrong_folder, "not empty"));
    EXPECT_TRUE(fs::remove(target / last));
  }
}

TEST_F(Backup, AJ7OneThatDiesAtItsManifestBlocksNoOther) {
  const Faults faults;
  faults.turn_on("dies-at-manifest");
  Command dying = faults.wrapper();
  std::ranges::copy(strake_command({"backup", backup, "--url", server.url()}),
                    std::back_inserter(dying));
  ASSERT_EQ(Process(dying).wait(), EXIT_FAILURE);
  ASSERT_TRUE(fs::exists(backup / "unfinished"));
  EXPECT_THAT(run_strake({"verify", backup}), fails(corrupt, "never finished"));
  ASSERT_THAT(ask({"backup", backup}), succeeds());
  EXPECT_THAT(run_strake({"verify", backup}), prints(StartsWith("ok: a backup")));
}

TEST_F(Backup, AF6AListThatAPowerCutLeftUnwrittenBlocksNothing) {
  fs::create_directory(backup);
  write_file(backup / "unfinished", std::string(70, '\0'));
  EXPECT_THAT(ask({"backup", backup}), succeeds());
}

TEST_F(Backup, AF6AUsersFileIsNotTakenForAListOfLeftovers) {
  fs::create_directory(backup);
  write_file(backup / "unfinished", "unfinished\n");
  EXPECT_THAT(ask({"backup", backup}), fails(wrong_folder, "not empty"));
  EXPECT_EQ(read_file(backup / "unfinished"), "unfinished\n");
}

TEST_F(Backup, E6RestoreThatFailsRemovesOnlyWhatItMade) {
  ASSERT_THAT(ask({"backup", backup}), succeeds());
  // It waits at a pipe, and fails once that has been opened and closed.
  const fs::path pipe = backup / "pages-000000";
  fs::remove(pipe);
  ASSERT_THAT(run({"mkfifo", pipe}), succeeds());
  const Process restoring(strake_command({"restore", backup, target}));
  ASSERT_TRUE(eventually([&] { return fs::exists(target / "state/root"); }));
  ASSERT_THAT(ask({"backup", target / "monday"}), succeeds());
  write_file(target / "note", "mine");
  write_file(target / "log/note", "mine");
  write_file(pipe, "");
  ASSERT_EQ(restoring.wait(), corrupt);

  EXPECT_THAT(run_strake({"verify", target / "monday"}), succeeds());
  fs::remove_all(target / "monday");
  EXPECT_THAT(std::vector<fs::path>(fs::recursive_directory_iterator(target), {}),
              testing::UnorderedElementsAre(target / "note", target / "log", target / "log/note"));
}

TEST_F(Archive, E52InitRefusesItsFolderAndABackupsAndVerifyHidesNeither) {
  for (const fs::path& folder : {backup, archive, history_folder()}) {
    EXPECT_THAT(run_strake({"init", folder}), fails(wrong_folder, "choose another folder"));
    EXPECT_FALSE(fs::exists(folder / "state"));
  }
  const fs::path history = history_folder().filename();
  server.stop();
  fs::rename(archive / history, server.folder() / history);
  flip_byte(newest_file_in(server.folder() / history), 1000);
  EXPECT_THAT(run_strake({"verify", server.folder()}), fails(corrupt, history));
}

TEST_F(Backup, IsForAdministrators) {
  EXPECT_THAT(run_at(server.add_user("anna", "read-write"), {"backup", backup}),
              fails(denied, "administrator"));
  EXPECT_FALSE(fs::exists(backup));
}

TEST(RottenPage, IsNamedAndNeverServed) {
  ServerProcess server({.memory = "16MiB"});
  const std::string mark = "a mark that only one page has";
  ASSERT_THAT(run_at(server.url(), {"put", "marked"}, std::string(3000, '.') + mark), succeeds());
  // More than the server's memory holds, so that the page has to come from its disk again.
  for (const char* name : {"first", "second"}) {
    ASSERT_THAT(run_at(server.url(), {"put", name}, std::string(24 << 20, 'x')), succeeds());
  }
  EXPECT_THAT(run_strake({"verify", server.folder()}), fails(folder_in_use, "stop it"));
  server.stop();
  EXPECT_THAT(run_strake({"verify", server.folder()}), prints(StartsWith("ok: a database")));
  server.start();

  const fs::path pages = server.folder() / "pages/images";
  const std::size_t at = read_file(pages).find(mark);
  ASSERT_NE(at, std::string::npos);
  std::fstream(pages, std::ios::in | std::ios::out).seekp(static_cast<std::streamoff>(at)) << 'A';

  EXPECT_THAT(run_at(server.url(), {"get", "marked"}), fails(corrupt, pages));
  EXPECT_THAT(run_at(server.url(), {"get", "first"}), prints(testing::SizeIs(24 << 20)));
  EXPECT_THAT(run_at(server.url(), {"status"}), prints(StartsWith("PROBLEM: " + pages.string())));
  const TempFolder backup;
  EXPECT_THAT(run_at(server.url(), {"backup", backup.path()}), fails(corrupt, pages));
  EXPECT_TRUE(fs::is_empty(backup.path()));
  server.stop();
  EXPECT_THAT(run_strake({"verify", server.folder()}), fails(corrupt, pages));
}

}  // namespace
}  // namespace strake::test
