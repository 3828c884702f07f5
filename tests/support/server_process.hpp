#pragma once
#include <cstdint>
#include <optional>

#include "support/process.hpp"

namespace strake::test {

// Runs the `strake` program of this build.
[[nodiscard]] Command strake_command(const Command& arguments);
[[nodiscard]] Ran run_strake(const Command& arguments, std::string_view input = {});

// A loopback port that no other test is given while this lives, though a server may listen on it.
class ReservedPort {
 public:
  ReservedPort();
  ReservedPort(const ReservedPort&) = delete;
  ReservedPort& operator=(const ReservedPort&) = delete;
  ~ReservedPort();

  [[nodiscard]] std::uint16_t number() const { return number_; }
  [[nodiscard]] std::string address() const { return "127.0.0.1:" + std::to_string(number_); }

 private:
  int socket_;
  std::uint16_t number_ = 0;
};

struct ServerOptions {
  std::string memory = "256MiB";
  Command wrapper{};  // Goes before `strake serve`, such as {"prlimit", "--nofile=256"}.
  Command flags{};    // Go after it.
};

// A real server on a new database in a temporary folder. Its URL holds across restarts.
// Calls throw std::runtime_error, with the server's log, if the server does not do as asked.
class ServerProcess {
 public:
  // Creates the database and starts the server.
  explicit ServerProcess(ServerOptions options = {});
  ServerProcess(const ServerProcess&) = delete;
  ServerProcess& operator=(const ServerProcess&) = delete;
  // Fails the test if the server crashed, or does not stop cleanly.
  ~ServerProcess();

  // The administrator's.
  [[nodiscard]] const std::string& url() const { return url_; }
  [[nodiscard]] const ReservedPort& port() const { return port_; }
  [[nodiscard]] std::filesystem::path folder() const { return home_.path() / "db"; }
  // Returns the new account's URL.
  [[nodiscard]] std::string add_user(const std::string& name, const std::string& role) const;

  // For later starts.
  void set_flags(Command flags) { options_.flags = std::move(flags); }
  // Returns once the server is ready.
  void start() {
    launch();
    await_ready();
  }
  // Returns once it says that it serves nobody until it has read its archive.
  void start_waiting();
  // Likewise, and then takes the step that has it serve all the same.
  void start_unchecked();
  // Runs `strake archive set`, and has later starts name that archive. Its exit code is 23 if
  // it cannot tell the earlier one.
  void set_archive(const std::filesystem::path& archive, int code = 0);
  void await_ready();
  // As in a crash.
  void kill();
  // Asks it to stop, and waits until it has.
  void stop();
  // Waits for it to end by itself, and returns its exit code.
  [[nodiscard]] int wait();
  void restart() {
    kill();
    start();
  }
  [[nodiscard]] bool running() const { return process_->running(); }
  // Returns once all its threads have stopped.
  void freeze() const;
  void thaw() const;

  // Of the latest run.
  [[nodiscard]] std::string log() const { return process_->err(); }
  [[nodiscard]] pid_t pid() const { return process_->pid(); }

 private:
  void launch();
  void end_with(int signal, int expected_code);

  ServerOptions options_;
  TempFolder home_;
  ReservedPort port_;
  std::string url_;
  std::optional<Process> process_;
  bool up_ = false;
};

}  // namespace strake::test
