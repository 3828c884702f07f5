#include <fmt/chrono.h>

#include "backup/format.hpp"
#include "folder/archive.hpp"
#include "operations/fixture.hpp"

namespace strake::test {
namespace {

class Archive : public Operations {
 public:
  Archive() : Operations(/*archiving=*/true) { EXPECT_THAT(ask({"backup", backup}), succeeds()); }

  CommitNumber write(const std::string& value) {
    set(db, parts[0], value);
    return status().at("commit");
  }

  [[nodiscard]] Ran restore_until(const std::string& until) const {
    return run_strake({"restore", backup, target, "--archive", archive, "--until", until});
  }

  [[nodiscard]] bool caught_up() const {
    return eventually([&] {
      const auto now = status();
      return now.at("archive").at("commit") == now.at("commit");
    });
  }
};

TEST_F(Archive, CarriesABackupForwardAcrossACrash) {
  db.update([&](Transaction& tx) { tx.create(tx.create_file("later"), bytes_of(noise(900'000))); });
  server.restart();
  const std::vector<ObjectId> used = use_up_ids();
  write("after the crash");
  const Contents before = contents_of(db);
  replace_database({"restore", "--archive", archive, backup});
  EXPECT_EQ(contents_of(db), before);
  expect_fresh_ids(db, used);
  ASSERT_TRUE(caught_up());
  EXPECT_THAT(run_strake({"verify", archive}), prints(StartsWith("ok: an archive")));
  EXPECT_EQ(archived_histories(archive).size(), 2);
}

TEST_F(Archive, StopsAtACommit) {
  const CommitNumber good = write("good");
  write("bad");
  ASSERT_TRUE(caught_up());
  EXPECT_THAT(restore_until(std::to_string(good + 5)), fails(misuse, "the archive ends at commit"));
  EXPECT_THAT(restore_until("0"), fails(misuse, "older backup"));
  EXPECT_THAT(restore_until("2031-02-30 10:00"), fails(misuse, "--until takes"));
  replace_database({"restore", "--archive", archive, "--until", std::to_string(good), backup});
  EXPECT_EQ(text(db, parts[0]), "good");
}

TEST_F(Archive, StopsAtATime) {
  using namespace std::chrono_literals;
  write("good");
  const auto abroad = std::chrono::system_clock::now().time_since_epoch() + 2h;
  const std::string then =
      fmt::format("{:%FT%T}.{:09}+02:00", fmt::gmtime(abroad / 1s), (abroad % 1s).count());
  write("bad");
  EXPECT_THAT(restore_until("2001-01-01T00:00Z"), fails(misuse, "older backup"));
  replace_database({"restore", "--archive", archive, "--until", then, backup});
  EXPECT_EQ(text(db, parts[0]), "good");
}

// W16a.
TEST_F(Archive, DatesABackupByTheServersClockAlone) {
  const std::string before = fmt::format("{:%FT%TZ}", fmt::gmtime(std::time(nullptr) - 300));
  backup::Manifest manifest = backup::BackupReader(backup).manifest();
  manifest.inventory.time -= std::chrono::minutes(10);
  backup::write_manifest(backup, manifest);
  ASSERT_TRUE(caught_up());
  EXPECT_THAT(restore_until(before), fails(misuse, "older backup"));
}

TEST_F(Archive, RefusesALocalTimeThatSummerTimeRepeatsOrSkips) {
  const auto restore_in_oslo = [&](const std::string& time) {
    return run({"env", "TZ=CET-1CEST,M3.5.0,M10.5.0/3", strake_command({}).front(), "restore",
                backup, target, "--archive", archive, "--until", time});
  };
  EXPECT_THAT(restore_in_oslo("2020-10-25 02:30"), fails(misuse, "happened twice"));
  EXPECT_THAT(restore_in_oslo("2020-03-29 02:30"), fails(misuse, "never happened"));
  EXPECT_THAT(restore_in_oslo("2020-07-01 02:30"), fails(misuse, "older backup"));
}

// W15c.
TEST_F(Archive, ThatHasLostItsLastCommitRestoresOnlyWhenToldWhereToStop) {
  const CommitNumber kept = write("kept");
  write("lost");
  server.stop();
  const fs::path newest = archived_files(archive, archived_histories(archive).at(0)).back().path;
  fs::resize_file(newest, fs::file_size(newest) - 1);
  EXPECT_THAT(run_strake({"restore", backup, target, "--archive", archive}),
              fails(corrupt, "or stop with --until " + std::to_string(kept)));
  EXPECT_THAT(restore_until(std::to_string(kept)), succeeds());
}

TEST_F(Archive, WhoseDiskIsNotMountedIsStuckAndKeepsItsLog) {
  const fs::path away = scratch.path() / "away";
  for (const bool restarting : {false, true}) {
    ASSERT_TRUE(caught_up());
    fs::rename(archive, away);
    fs::create_directory(archive);
    if (restarting) server.restart();
    write("while it was away");
    EXPECT_TRUE(
        eventually([&] { return get("/health").find("Mount its disk") != std::string::npos; }));
    ASSERT_TRUE(fs::is_empty(archive));
    fs::rename(away, archive);
    EXPECT_TRUE(eventually([&] { return get("/health") == "ok\n200"; }));
  }
  replace_database({"restore", "--archive", archive, backup});
  EXPECT_EQ(text(db, parts[0]), "while it was away");
}

class StuckArchive : public Archive {
 public:
  StuckArchive() {
    EXPECT_TRUE(caught_up());
    server.stop();
    fs::rename(archive, away_);
    write_file(archive, "in the way");
    server.start();
    EXPECT_TRUE(eventually([&] { return get("/health").starts_with("the archive is stuck"); }));
  }

  void free() const {
    fs::remove(archive);
    fs::rename(away_, archive);
    EXPECT_TRUE(caught_up());
    EXPECT_TRUE(eventually([&] { return get("/health").find("is stuck") == std::string::npos; }));
  }

 private:
  fs::path away_ = scratch.path() / "away";
};

TEST_F(StuckArchive, IsReportedAndLosesNothingWithinItsLimit) {
  write(noise(8 << 20));
  server.restart();
  write("kept");
  EXPECT_TRUE(eventually([&] { return server.log().find("is stuck") != std::string::npos; }));
  free();
  EXPECT_EQ(get("/health"), "ok\n200");
  replace_database({"restore", "--archive", archive, backup});
  EXPECT_EQ(text(db, parts[0]), "kept");
}

TEST_F(StuckArchive, LeavesAGapRatherThanFillTheDisk) {
  const std::string large = noise(8 << 20);
  for (int i = 0; i < 12; ++i) write(std::to_string(i) + large);
  EXPECT_TRUE(eventually([&] { return status().at("store").at("log_bytes") < 64 << 20; }));
  free();
  EXPECT_THAT(get("/health"), HasSubstr("take a new backup\n503"));
  EXPECT_THAT(run_strake({"verify", archive}), fails(corrupt, "lacks commits"));
  EXPECT_THAT(run_strake({"restore", backup, target, "--archive", archive}),
              fails(corrupt, "--until"));

  // W15d. Neither a backup that fails nor a restart mends anything.
  fs::remove_all(backup);
  EXPECT_NE(run({"prlimit", "--fsize=100000", "--core=0", strake_command({}).front(), "backup",
                 backup, "--url", server.url()})
                .code,
            0);
  EXPECT_THAT(get("/health"), HasSubstr("take a new backup\n503"));
  server.restart();
  ASSERT_TRUE(caught_up());
  EXPECT_THAT(get("/health"), HasSubstr("take a new backup\n503"));

  fs::remove_all(backup);
  ASSERT_THAT(ask({"backup", backup}), succeeds());
  EXPECT_EQ(get("/health"), "ok\n200");
  write("after the gap");
  server.stop();
  server.start();
  ASSERT_TRUE(caught_up());
  EXPECT_EQ(get("/health"), "ok\n200");
  replace_database({"restore", "--archive", archive, backup});
  EXPECT_EQ(text(db, parts[0]), "after the gap");
}

}  // namespace
}  // namespace strake::test
