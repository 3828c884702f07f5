#pragma once
#include <sys/types.h>

#include <chrono>
#include <filesystem>
#include <future>
#include <string>
#include <string_view>
#include <thread>
#include <vector>

namespace strake::test {

// Only a hang takes this long, even on a busy machine. A sanitizer slows some work tenfold.
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
inline constexpr std::chrono::seconds hang_time{300};
#else
inline constexpr std::chrono::seconds hang_time{60};
#endif

using Command = std::vector<std::string>;

[[nodiscard]] std::string read_file(const std::filesystem::path& path);
void write_file(const std::filesystem::path& path, std::string_view bytes);

// Whether `holds()` comes true before hang_time has passed.
template <class Condition>
[[nodiscard]] bool eventually(Condition holds) {
  const auto deadline = std::chrono::steady_clock::now() + hang_time;
  while (!holds()) {
    if (std::chrono::steady_clock::now() > deadline) return false;
    std::this_thread::sleep_for(std::chrono::milliseconds(2));
  }
  return true;
}

// A new folder under TMPDIR, removed with this object.
class TempFolder {
 public:
  TempFolder();
  TempFolder(const TempFolder&) = delete;
  TempFolder& operator=(const TempFolder&) = delete;
  ~TempFolder();

  [[nodiscard]] const std::filesystem::path& path() const { return path_; }

 private:
  std::filesystem::path path_;
};

// Programs that start from now on know nothing of what earlier ones served. A test begins so.
void move_to_another_machine();

// From now on each program is as on another machine, so that only other defences act.
void do_without_anchors();

// A child process, with its output kept in files. It dies with this object, or with the test.
class Process {
 public:
  explicit Process(const Command& command, std::string_view input = {});
  Process(const Process&) = delete;
  Process& operator=(const Process&) = delete;
  ~Process();

  [[nodiscard]] pid_t pid() const { return pid_; }
  void signal(int number) const;
  // Returns once all its threads have stopped, or it has ended. SIGCONT resumes it.
  void freeze() const;
  [[nodiscard]] bool running() const;
  // The exit code, or 128 plus the signal that ended it. Throws after `limit`.
  [[nodiscard]] int wait(std::chrono::seconds limit = hang_time) const;

  // What it has written so far.
  [[nodiscard]] std::string out() const { return read_file(files_.path() / "out"); }
  [[nodiscard]] std::string err() const { return read_file(files_.path() / "err"); }
  // Where its threads are, for a test that has failed. Empty if it has ended.
  [[nodiscard]] std::string stacks() const;

 private:
  TempFolder files_;
  pid_t pid_ = 0;
  std::shared_future<int> exit_;
};

struct Ran {
  int code = 0;
  std::string out;
  std::string err;
};

[[nodiscard]] Ran run(const Command& command, std::string_view input = {});

}  // namespace strake::test
