#include "etcd/program.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <optional>
#include <thread>

#include <fmt/core.h>
#include <strake/errors.hpp>

#include "store/disk/directory.hpp"

namespace strake::etcd {
namespace {

using namespace std::chrono_literals;

Descriptor open_file(const std::filesystem::path& path, int flags) {
  Descriptor file(open(path.c_str(), flags | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (!file) throw_disk_error("open", path);
  return file;
}

std::vector<char*> pointers_to(std::vector<std::string>& words) {
  std::vector<char*> pointers;
  pointers.reserve(words.size() + 1);
  for (std::string& word : words) pointers.push_back(word.data());
  pointers.push_back(nullptr);
  return pointers;
}

// All that a new process needs before it runs its program, since until then it may not allocate.
struct Launch {
  char* const* arguments = nullptr;
  char* const* environment = nullptr;
  int log = -1;
  std::optional<int> kept;
  std::optional<pid_t> tied_to;
  std::string_view failure;
};

[[noreturn]] void become(const Launch& launch) {
  if (launch.tied_to) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    if (getppid() != *launch.tied_to) _exit(EXIT_FAILURE);  // Too late for that signal.
  }
  setsid();
  dup2(launch.log, STDOUT_FILENO);
  dup2(launch.log, STDERR_FILENO);
  dup2(open("/dev/null", O_RDONLY), STDIN_FILENO);
  int next_file = STDERR_FILENO + 1;
  if (launch.kept) fcntl(dup2(*launch.kept, next_file++), F_SETFD, 0);
  closefrom(next_file);
  sigset_t none;
  sigemptyset(&none);
  pthread_sigmask(SIG_SETMASK, &none, nullptr);
  execvpe(launch.arguments[0], launch.arguments, launch.environment);
  std::ignore = write(STDERR_FILENO, launch.failure.data(), launch.failure.size());
  _exit(EXIT_FAILURE);
}

// The new process has a session of its own, and of this one's files only `kept`. If it is `tied`,
// it ends with the calling thread. posix_spawn() cannot ask for that, and systemd forbids setpriv.
pid_t spawn(Program program, std::optional<int> kept, bool tied) {
  const std::vector<char*> arguments = pointers_to(program.command);
  const auto variables =
      program.environment ? pointers_to(*program.environment) : std::vector<char*>();
  const Descriptor log = open_file(program.log, O_WRONLY | O_CREAT | O_APPEND);
  const std::string failure = fmt::format("cannot run {}; is it installed?\n", program.command[0]);
  const Launch launch{arguments.data(),
                      program.environment ? variables.data() : environ,
                      log.get(),
                      kept,
                      tied ? std::optional(getpid()) : std::nullopt,
                      failure};

  // fork() would stop a large server while it copies the page tables.
  // NOLINTBEGIN(bugprone-unsafe-functions,*vfork,*Vfork)
  const pid_t pid = vfork();
  if (pid == 0) become(launch);
  // NOLINTEND(bugprone-unsafe-functions,*vfork,*Vfork)
  if (pid < 0) {
    throw Error(fmt::format("cannot run {}: {}", program.command[0],
                            std::generic_category().message(errno)));
  }
  return pid;
}

template <class Running>
bool ends_within(Duration span, Running running) {
  for (const Time deadline = LeaseClock::now() + span; running();
       std::this_thread::sleep_for(5ms)) {
    if (LeaseClock::now() > deadline) return false;
  }
  return true;
}

}  // namespace

Child::Child(const Program& program) : pid_(spawn(program, {}, /*tied=*/true)) {}

Child::~Child() {
  if (!running()) return;
  kill(pid_, SIGKILL);
  waitpid(pid_, nullptr, 0);
}

std::optional<int> Child::exit_code() {
  int status = 0;
  waitpid(std::exchange(pid_, 0), &status, 0);
  return WIFEXITED(status) ? std::optional(WEXITSTATUS(status)) : std::nullopt;
}

bool Child::running() {
  if (pid_ != 0 && waitpid(pid_, nullptr, WNOHANG) != 0) pid_ = 0;
  return pid_ != 0;
}

void Daemon::start(const Program& program) const {
  const Descriptor file = open_file(pid_file_, O_WRONLY | O_CREAT | O_TRUNC);
  if (flock(file.get(), LOCK_EX) != 0) throw_disk_error("lock", pid_file_);
  const std::string line = fmt::format("{}\n", spawn(program, file.get(), /*tied=*/false));
  if (write(file.get(), line.data(), line.size()) < 0) throw_disk_error("write", pid_file_);
}

bool Daemon::running() const {
  return exists(pid_file_) && flock(open_file(pid_file_, O_RDONLY).get(), LOCK_SH | LOCK_NB) != 0;
}

void Daemon::signal(int number) const {
  pid_t pid = 0;
  if (running() && std::ifstream(pid_file_) >> pid && pid > 0) kill(pid, number);
}

void Daemon::await_end(Duration grace) const {
  const auto is_running = [this] { return running(); };
  if (!ends_within(grace, is_running)) signal(SIGKILL);
  if (!ends_within(30s, is_running)) {
    throw Error(fmt::format("the process in {} does not end", pid_file_.string()));
  }
  remove(pid_file_);
}

std::string last_words(const std::filesystem::path& log) {
  std::ifstream file(log);
  std::string last;
  for (std::string line; std::getline(file, line);) last = line;
  return last;
}

}  // namespace strake::etcd
