#include <fmt/chrono.h>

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

  fs::remove_all(backup);
  ASSERT_THAT(ask({"backup", backup}), succeeds());
  EXPECT_EQ(get("/health"), "ok\n200");
  write("after the gap");
  replace_database({"restore", "--archive", archive, backup});
  EXPECT_EQ(text(db, parts[0]), "after the gap");
}

class ArchiveFiles : public testing::Test {
 public:
  static constexpr std::uint64_t history = 7;

  // As a server would that has just started.
  void append(CommitNumber after, CommitNumber through) const {
    ArchiveWriter writer(folder.path(), history, /*file_bytes=*/200);
    for (; after < through; ++after) writer.append({after, {}, {{after + 1, {}, {Redo()}}}});
  }
  [[nodiscard]] Ran verify() const { return run_strake({"verify", folder.path()}); }
  [[nodiscard]] auto files() const { return archived_files(folder.path(), history); }

  TempFolder folder;
};

TEST_F(ArchiveFiles, CarryOnFromWhereverACrashCutTheLastOne) {
  append(0, 11);
  const fs::path last = files().back().path;
  const std::string whole = read_file(last);
  for (std::size_t size = 0; size < whole.size(); size += 5) {
    for (const std::string& garbage : {std::string(), std::string(64, '\0')}) {
      write_file(last, whole.substr(0, size) + garbage);
      append(3, 11);
      ASSERT_EQ(read_file(last), whole) << size;
    }
  }
  EXPECT_THAT(verify(), prints(HasSubstr("from commit 0 to commit 11")));
}

TEST_F(ArchiveFiles, ThatAreDamagedOrMissingAreNamed) {
  append(0, 20);
  const fs::path second = files().at(1).path;
  const std::string sound = read_file(second);
  flip_byte(second, 50);
  EXPECT_THAT(verify(), fails(corrupt, second));
  write_file(second, sound.substr(0, sound.size() - 16));
  EXPECT_THAT(verify(), fails(corrupt, second));
  fs::remove(second);
  EXPECT_THAT(verify(), fails(corrupt, "lacks commits"));
}

}  // namespace
}  // namespace strake::test
