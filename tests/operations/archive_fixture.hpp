#pragma once
#include "archive/format.hpp"
#include "operations/faults.hpp"
#include "operations/fixture.hpp"

namespace strake::test {

// A server that archives, and a backup of it.
class Archive : public Operations {
 public:
  explicit Archive(const Command& wrapper = {}, const Command& flags = {})
      : Operations(/*archiving=*/true, wrapper, flags) {
    EXPECT_THAT(ask({"backup", backup}), succeeds());
    EXPECT_TRUE(caught_up());
  }

  CommitNumber write(const std::string& value) {
    set(db, parts[0], value);
    return status().at("commit");
  }

  // Commits until the log no longer holds what it holds now.
  void outrun_the_log() {
    const CommitNumber now = status().at("commit");
    const std::string large = noise(4 << 20);
    while (status().at("store").at("checkpoint") <= now) {
      write(noise(8) + large);
      ASSERT_TRUE(caught_up());  // However slow its disk, it stays within its limit.
    }
  }

  // Into a folder that nothing else uses.
  [[nodiscard]] Ran restore(const Command& more = {}, Command wrapper = {}) const {
    fs::remove_all(target);
    for (const Command& words :
         {strake_command({"restore", backup, target, "--archive", archive}), more}) {
      wrapper.insert(wrapper.end(), words.begin(), words.end());
    }
    return run(wrapper);
  }
  [[nodiscard]] Ran restore_until(const std::string& until) const {
    return restore({"--until", until});
  }
  [[nodiscard]] static testing::Matcher<Ran> reaches(CommitNumber commit) {
    return prints(StartsWith("Restored commit " + std::to_string(commit) + " "));
  }

  void back_up_again() const {
    fs::remove_all(backup);
    ASSERT_THAT(ask({"backup", backup}), succeeds());
  }

  // It begins, and runs out of room.
  void fail_a_backup() const {
    Command backing_up = strake_command({"backup", target, "--url", server.url()});
    backing_up.insert(backing_up.begin(), {"prlimit", "--fsize=4096"});
    ASSERT_NE(run(backing_up).code, 0);
  }

  [[nodiscard]] bool caught_up() const {
    return eventually([&] {
      const auto now = status();
      return now.at("archive").at("commit") == now.at("commit");
    });
  }
  // A stall of the machine may put the archive behind for a moment.
  [[nodiscard]] bool healthy() const {
    return eventually([&] { return get("/health") == "ok\n200"; });
  }
  [[nodiscard]] bool reports(const std::string& words) const {
    return eventually([&] {
      const std::string health = get("/health");
      return health.find(words) != std::string::npos && health.ends_with("503");
    });
  }

  [[nodiscard]] fs::path history_folder() const {
    return archive / status().at("history").get<std::string>();
  }
  [[nodiscard]] static fs::path newest_file_in(const fs::path& folder) {
    return folder / archive_file_name(archived_files(Directory(folder)).back());
  }
};

struct WithFaults {
  Faults faults;
};

class FaultyArchive : public WithFaults, public Archive {
 public:
  FaultyArchive() : Archive(faults.wrapper(), {"--archive-required=false"}) {}
};

}  // namespace strake::test
