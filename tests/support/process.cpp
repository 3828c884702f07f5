#include "support/process.hpp"

#include <fcntl.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <sstream>

#include "base/check.hpp"

namespace strake::test {
namespace {

namespace fs = std::filesystem;

// The child is killed when the calling thread ends.
pid_t spawn(Command command, const fs::path& files) {
  command.insert(command.begin(), {"setpriv", "--pdeathsig", "KILL", "--"});
  std::vector<char*> arguments;
  for (std::string& word : command) arguments.push_back(word.data());
  arguments.push_back(nullptr);

  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, 0, (files / "in").c_str(), O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&actions, 1, (files / "out").c_str(), O_WRONLY | O_CREAT, 0600);
  posix_spawn_file_actions_addopen(&actions, 2, (files / "err").c_str(), O_WRONLY | O_CREAT, 0600);
  posix_spawn_file_actions_addclosefrom_np(&actions, 3);
  pid_t pid = 0;
  const int error = posix_spawnp(&pid, arguments[0], &actions, nullptr, arguments.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  check(error == 0, "a test can start a process");
  return pid;
}

// Leaves the child unreaped, so that its id cannot pass to another process.
siginfo_t await_change(pid_t pid, int changes) {
  siginfo_t change{};
  while (waitid(P_PID, pid, &change, changes | WNOWAIT) != 0 && errno == EINTR) {
  }
  return change;
}

int await_exit(pid_t pid) {
  const siginfo_t ending = await_change(pid, WEXITED);
  return ending.si_code == CLD_EXITED ? ending.si_status : 128 + ending.si_status;
}

// NOLINTNEXTLINE(cert-err58-cpp): no test can run without it.
[[maybe_unused]] const bool has_own_machine = (move_to_another_machine(), true);

}  // namespace

void move_to_another_machine() {
  static const TempFolder machines;
  static int count = 0;
  const fs::path anchors = machines.path() / std::to_string(++count);
  setenv("STRAKE_ANCHORS", anchors.c_str(), /*overwrite=*/1);  // NOLINT(concurrency-mt-unsafe)
}

void do_without_anchors() {
  setenv("STRAKE_ANCHORS", "/dev/null", /*overwrite=*/1);  // NOLINT(concurrency-mt-unsafe)
}

std::string read_file(const fs::path& path) {
  std::ostringstream bytes;
  bytes << std::ifstream(path, std::ios::binary).rdbuf();
  return std::move(bytes).str();
}

void write_file(const fs::path& path, std::string_view bytes) {
  std::ofstream(path, std::ios::binary) << bytes;
}

TempFolder::TempFolder() {
  std::string name = fs::temp_directory_path() / "strake-test-XXXXXX";
  check(mkdtemp(name.data()) != nullptr, "a test can make a folder");
  path_ = name;
}

TempFolder::~TempFolder() {
  std::error_code ignored;
  fs::remove_all(path_, ignored);
}

Process::Process(const Command& command, std::string_view input) {
  write_file(files_.path() / "in", input);
  std::promise<pid_t> spawned;
  auto pid = spawned.get_future();
  exit_ = std::async(std::launch::async, [&, spawned = std::move(spawned)]() mutable {
    const pid_t child = spawn(command, files_.path());
    spawned.set_value(child);
    return await_exit(child);
  });
  pid_ = pid.get();
}

Process::~Process() {
  signal(SIGKILL);
  exit_.wait();
  waitpid(pid_, nullptr, 0);
}

void Process::signal(int number) const { kill(pid_, number); }

void Process::freeze() const {
  signal(SIGSTOP);
  await_change(pid_, WSTOPPED | WEXITED);
}

bool Process::running() const {
  return exit_.wait_for(std::chrono::seconds(0)) != std::future_status::ready;
}

int Process::wait(std::chrono::seconds limit) const {
  if (exit_.wait_for(limit) != std::future_status::ready) {
    throw std::runtime_error("a process did not end in time; it wrote:\n" + err() + stacks());
  }
  return exit_.get();
}

std::string Process::stacks() const {
  if (!running()) return {};
  const Process printer({STRAKE_STACKS, std::to_string(pid_)});
  printer.exit_.wait();  // It has a limit of its own.
  return printer.out() + printer.err();
}

Ran run(const Command& command, std::string_view input) {
  const Process process(command, input);
  const int code = process.wait();
  return {code, process.out(), process.err()};
}

}  // namespace strake::test
