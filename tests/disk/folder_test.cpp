// The cache on disk, with real files, processes and servers.
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "disk/model.hpp"
#include "disk/page_tables.hpp"
#include "support/database_test.hpp"

namespace strake::test {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

class CacheFolder : public DatabaseTest {
 public:
  static constexpr std::size_t objects = 1200;
  static constexpr std::size_t model_bytes = objects * model::object_bytes;
  static constexpr std::size_t little = model_bytes / 50;

  CacheFolder() { model::create(db, objects); }

  // As a tool does that starts, reads all of the model and exits.
  Counters open(const std::string& url, std::uint64_t edition = 0) const {
    Database tool = Database::connect(url, options);
    EXPECT_EQ(model::check(tool), edition);
    return tool.counters();
  }
  Counters open(std::uint64_t edition = 0) const { return open(server.url(), edition); }

  // Whatever has happened to the folder, a tool gets the right bytes and a later one gets few.
  void expect_recovery(std::uint64_t edition = 0) const {
    open(edition);
    open(edition);  // The first may have read some pages from a file that it then had to discard.
    EXPECT_LT(open(edition).bytes_received, little);
  }

  [[nodiscard]] Command tool(const std::string& rounds) const {
    return {STRAKE_CACHE_TOOL, server.url(), folder, rounds};
  }

  [[nodiscard]] std::uintmax_t bytes_on_disk() const {
    std::uintmax_t sum = 0;
    for (const auto& entry : fs::directory_iterator(own)) sum += entry.file_size();
    return sum;
  }

  TempFolder home;
  const fs::path folder = home.path() / "cache" / "tools";
  const fs::path own = folder / ("strake-" + std::to_string(geteuid()));
  const fs::path pages = own / "pages-1.sqlite";
  Options options{.cache_folder = folder};
};

TEST_F(CacheFolder, ServesTheNextStartAcrossARestartOfTheServer) {
  EXPECT_GT(open().bytes_received, model_bytes);
  server.restart();
  const Counters again = open();
  EXPECT_LT(again.bytes_received, little);
  EXPECT_GE(again.pages_from_disk, model_bytes / 8192);
  EXPECT_EQ(again.disk_failures, 0);
  model::rewrite(db, 1);
  EXPECT_GT(open(1).bytes_received, model_bytes);
  EXPECT_LT(open(1).bytes_received, little);
}

TEST_F(CacheFolder, KeepsAToolsOwnCommitsAndLargeObjects) {
  const std::string mesh = Dice(1).text(3'000'000);
  const ObjectId id = create(mesh);
  {
    Database tool = connect(options);
    EXPECT_EQ(text(tool, id), mesh);
    tool.update([&](Transaction& tx) {
      std::ignore = tx.read(id);
      tx.patch(id, 0, bytes_of(std::string(1'000'000, 'x')));
    });
  }
  Database tool = connect(options);
  EXPECT_EQ(text(tool, id), std::string(1'000'000, 'x') + mesh.substr(1'000'000));
  EXPECT_LT(tool.counters().bytes_received, little);
}

TEST_F(CacheFolder, IsPrivateWhateverTheUmask) {
  const mode_t before = umask(0);
  open();
  umask(before);
  for (const auto& entry : fs::recursive_directory_iterator(home.path())) {
    EXPECT_EQ(entry.status().permissions() & ~fs::perms::owner_all, fs::perms::none) << entry;
  }
  fs::permissions(own, fs::perms::all);
  open();
  EXPECT_EQ(fs::status(own).permissions(), fs::perms::owner_all);
}

TEST_F(CacheFolder, RefusesWhatCouldNeverServe) {
  const auto refusal = [&](const Options& bad) {
    return std::string(thrown<Misuse>([&] { std::ignore = connect(bad); }).what());
  };
  write_file(home.path() / "file", "");
  EXPECT_THAT(refusal({.cache_folder = home.path() / "file"}), HasSubstr("Not a directory"));
  EXPECT_THAT(refusal({.cache_folder = std::string("a\0b", 3)}), HasSubstr("zero byte"));
  EXPECT_THAT(refusal({.cache_folder = folder, .cache_folder_bytes = 1}), HasSubstr("4 MiB"));
  fs::create_directories(folder);
  fs::create_directory_symlink(home.path(), own);
  EXPECT_THAT(refusal(options), HasSubstr("not a folder of this user's"));
}

TEST_F(CacheFolder, SharesNothingBetweenAccountsOrDatabases) {
  open();
  EXPECT_EQ(open(server.add_user("ann", "read-only")).pages_from_disk, 0);
  const ServerProcess twin;
  Database loader = Database::connect(twin.url());
  model::create(loader, objects);
  model::rewrite(loader, 7);
  EXPECT_EQ(open(twin.url(), 7).pages_from_disk, 0);
  EXPECT_LT(open().bytes_received, little);
}

TEST_F(CacheFolder, IsNotBelievedAfterARestore) {
  const fs::path backup = home.path() / "backup";
  ask_strake({"backup", backup, "--url", server.url()});
  model::rewrite(db, 1);
  open(1);
  server.stop();
  fs::remove_all(server.folder());
  ask_strake({"restore", backup, server.folder()});
  server.start();
  model::rewrite(db, 2);
  EXPECT_EQ(open(2).pages_from_disk, 0);
  EXPECT_LT(open(2).bytes_received, little);
}

TEST_F(CacheFolder, StaysWithinItsBoundAndKeepsWhatWasUsedLast) {
  const auto read_other_file = [&] {
    Database tool = connect(options);
    tool.view([&](View& view) {
      for (auto scan = view.scan(file); scan.next() != nullptr;) {
      }
    });
  };
  for (int i = 0; i < 8; ++i) create(Dice(i).text(1'000'000));
  read_other_file();
  open();
  EXPECT_GT(bytes_on_disk(), 10'000'000);

  options.cache_folder_bytes = 4 << 20;
  EXPECT_LT(open().bytes_received, little);
  EXPECT_LE(bytes_on_disk(), options.cache_folder_bytes);
  EXPECT_LT(open().bytes_received, little);
  read_other_file();
  EXPECT_LE(bytes_on_disk(), options.cache_folder_bytes);
}

TEST_F(CacheFolder, AFlippedBitInAPageCostsOnlyThatPage) {
  open();
  const ObjectId id = db.view([](View& view) { return view.scan(*view.file("model")).next()->id; });
  std::string bytes = read_file(pages);
  bytes.at(bytes.find(model::content(id, 0).substr(0, 32))) ^= 1;
  write_file(pages, bytes);
  const Counters mended = open();
  EXPECT_EQ(mended.disk_failures, 1);
  EXPECT_LT(mended.bytes_received, little);
  EXPECT_EQ(open().disk_failures, 0);
}

TEST_F(CacheFolder, AnyDamageCostsOnlyARefetch) {
  open();
  const std::string sound = read_file(pages);
  Dice dice(1);
  const auto flipped = [&](std::size_t within, std::size_t flips) {
    std::string bytes = sound;
    while (flips-- > 0) bytes[dice.below(within)] ^= static_cast<char>(1 << dice.below(8));
    return bytes;
  };
  // SQLite's header, its schema and roots, everywhere, a lost end, and somebody else's file.
  for (const std::string& damaged :
       {flipped(100, 20), flipped(80'000, 2000), flipped(sound.size(), 2000),
        sound.substr(0, sound.size() / 2), dice.text(100'000)}) {
    fs::remove_all(own);
    fs::create_directory(own);
    write_file(pages, damaged);
    expect_recovery();
  }
  for (const char* suffix : {"-wal", "-shm"})
    write_file(pages.string() + suffix, dice.text(70'000));
  expect_recovery();
}

TEST_F(CacheFolder, MayBeDeletedUnderARunningTool) {
  {
    Database tool = connect(options);
    model::check(tool);
    // The writer may be making files in it, so it goes in one step.
    fs::rename(folder, home.path() / "bin");
    model::rewrite(db, 1);
    EXPECT_EQ(model::check(tool), 1);
  }
  EXPECT_TRUE(fs::exists(pages));
  expect_recovery(1);
}

TEST_F(CacheFolder, SurvivesToolsThatAreKilledAsTheyWrite) {
  Command command = tool("1000000");
  command.emplace_back("rewrite");
  for (int kills = 0; kills < 4; ++kills) {
    const fs::path log = pages.string() + "-wal";
    std::error_code none;
    const auto before = fs::last_write_time(log, none);
    const Process writer(command);
    ASSERT_TRUE(eventually([&] {
      return std::ranges::count(writer.out(), '\n') >= kills / 2 &&
             fs::last_write_time(log, none) != before;
    })) << writer.err();
    writer.signal(SIGKILL);
    EXPECT_EQ(writer.wait(), 128 + SIGKILL);
    Database next = connect(options);
    model::check(next);
  }
  // A killed tool's last commit may still be on its way, and this one waits for it.
  model::rewrite(db, 99);
  expect_recovery(99);
}

TEST_F(CacheFolder, ServesSeveralToolsAtOnce) {
  Command rewriting = tool("3");
  rewriting.emplace_back("rewrite");
  const std::array<Process, 3> tools{Process(rewriting), Process(tool("6")), Process(tool("6"))};
  for (const Process& one : tools) EXPECT_EQ(one.wait(), 0) << one.err();
  expect_recovery(3);
}

TEST_F(CacheFolder, GivesARunningToolWhatAnotherHasFetched) {
  Database running = connect(options);
  running.view([](View& view) { std::ignore = view.lookup("edition"); });
  ASSERT_EQ(run(tool("1")).code, 0);
  model::check(running);
  EXPECT_LT(running.counters().bytes_received, little);
}

TEST_F(CacheFolder, AFullDiskCostsOnlyARefetch) {
  const Command alone{"unshare", "--map-root-user", "--mount"};
  const auto on_disk_of = [&](const char* size, const Command& what) {
    Command command = alone;
    command.insert(command.end(),
                   {"sh", "-c", R"(mount -t tmpfs -o size=$0 small "$1" && shift && "$@" && "$@")",
                    size, home.path()});
    command.insert(command.end(), what.begin(), what.end());
    return run(command);
  };
  if (on_disk_of("4k", {"true"}).code != 0) GTEST_SKIP() << "this user cannot mount a file system";
  for (const char* size : {"4k", "100k", "1500k"}) {
    const Ran ran = on_disk_of(size, tool("2"));
    EXPECT_EQ(ran.code, 0) << size << ran.err;
    EXPECT_EQ(std::ranges::count(ran.out, '\n'), 4);
  }
}

// The child has no threads of its own, so it needs no allocator that a sanitizer may have locked.
TEST_F(CacheFolder, AForkedChildInheritsNoOpenFile) {
  open();
  Database parent = connect(options);
  model::check(parent);
  struct stat cache{};
  ASSERT_EQ(stat(pages.c_str(), &cache), 0);
  const auto has_it_open = [&] {
    for (int descriptor = 0; descriptor < 1024; ++descriptor) {
      struct stat status{};
      if (fstat(descriptor, &status) != 0) continue;
      if (status.st_ino == cache.st_ino && status.st_dev == cache.st_dev) return true;
    }
    return false;
  };
  EXPECT_TRUE(has_it_open());
  const pid_t child = fork();
  if (child == 0) _exit(has_it_open() ? 1 : 0);
  int status = -1;
  EXPECT_EQ(waitpid(child, &status, 0), child);
  EXPECT_EQ(status, 0);
  model::rewrite(db, 1);
  EXPECT_EQ(model::check(parent), 1);
  EXPECT_EQ(parent.counters().disk_failures, 0);
}

TEST(PageTables, UseNoSharedMemoryInARemoteFolder) {
  const TempFolder folder;
  const fs::path file = folder.path() / "pages";
  const disk::PageTables::Saving saving{{}, {{7, 3, 1}, client::Part::whole({})}};
  disk::PageTables writer(file, true, std::chrono::seconds(1));
  writer.write({&saving, 1}, {}, 1, disk::Budget(4 << 20));
  disk::PageTables reader(file, true, std::chrono::seconds(1));
  EXPECT_THAT(reader.list({}, 0), testing::ElementsAre(saving.page.stamp));
  EXPECT_FALSE(fs::exists(folder.path() / "pages-shm"));
}

}  // namespace
}  // namespace strake::test
