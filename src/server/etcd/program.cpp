#include "etcd/program.hpp"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <optional>
#include <thread>

#include <fmt/core.h>
#include <strake/errors.hpp>

#include "folder/private_file.hpp"

namespace strake::etcd {
namespace {

using namespace std::chrono_literals;

// Enough for etcd to hand its lead to another member.
constexpr auto childs_grace = 1s;

// All that a new process needs before it runs its program, since until then it may not allocate.
struct Launch {
  char* const* arguments = nullptr;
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
  execvp(launch.arguments[0], launch.arguments);
  std::ignore = write(STDERR_FILENO, launch.failure.data(), launch.failure.size());
  _exit(EXIT_FAILURE);
}

// The new process has a session of its own, and of this one's files only `kept`. If it is `tied`,
// it ends with the calling thread. posix_spawn() cannot ask for that, and systemd forbids setpriv.
pid_t spawn(Program program, std::optional<int> kept, bool tied) {
  std::vector<char*> arguments;
  arguments.reserve(program.command.size() + 1);
  for (std::string& word : program.command) arguments.push_back(word.data());
  arguments.push_back(nullptr);
  const PrivateFile log(program.log, O_WRONLY | O_CREAT | O_APPEND);
  const std::string failure = fmt::format("cannot run {}; is it installed?\n", program.command[0]);
  const Launch launch{arguments.data(), log.descriptor(), kept,
                      tied ? std::optional(getpid()) : std::nullopt, failure};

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

Child::Child(Program program) : pid_(spawn(std::move(program), {}, /*tied=*/true)) {}

Child::~Child() {
  if (!running()) return;
  kill(pid_, SIGTERM);
  if (ends_within(childs_grace, [this] { return running(); })) return;
  kill(pid_, SIGKILL);
  waitpid(pid_, nullptr, 0);
}

bool Child::running() {
  if (pid_ != 0 && waitpid(pid_, nullptr, WNOHANG) != 0) pid_ = 0;
  return pid_ != 0;
}

void Daemon::start(const Program& program) const {
  const PrivateFile file(pid_file_, O_WRONLY | O_CREAT | O_TRUNC);
  file.lock();
  file.write(fmt::format("{}\n", spawn(program, file.descriptor(), /*tied=*/false)));
}

bool Daemon::running() const {
  return exists(pid_file_) && PrivateFile(pid_file_, O_RDONLY).locked_elsewhere();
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
