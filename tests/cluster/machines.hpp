#pragma once
#include <array>

#include <nlohmann/json.hpp>

#include "support/server_process.hpp"

// Real clusters for tests. Calls throw std::runtime_error if a process does not do as asked.
namespace strake::test {

// `strake cluster status --json`, or null if no member answers.
[[nodiscard]] nlohmann::json cluster_status(const std::string& url);

// These wait out a failover. The first gives the transaction's id.
std::string put_text(const std::string& url, const std::string& name, const std::string& text);
[[nodiscard]] std::string get_text(const std::string& url, const std::string& name);

// Stands for one machine of a cluster: a folder, some ports, and a server that runs its own etcd.
class Machine {
 public:
  [[nodiscard]] std::filesystem::path folder() const { return home_.path() / "db"; }
  [[nodiscard]] std::string address() const { return ports_.address(); }
  [[nodiscard]] unsigned port() const { return ports_.number(); }
  // The member whose folder it has.
  [[nodiscard]] std::string name() const;
  [[nodiscard]] std::string metrics_url() const;

  // Returns once its ports are open.
  void start();
  [[nodiscard]] bool running() const { return process_ && process_->running(); }
  // As in a crash. Its etcd ends with it.
  void kill();
  // Asks it to stop, and waits until it has.
  void stop();
  // Its etcd goes on.
  void freeze() const;
  void thaw() const;
  // While it is stopped: removes what the store keeps, and nothing else.
  void lose_store() const;

  [[nodiscard]] pid_t pid() const { return process_->pid(); }
  [[nodiscard]] pid_t etcd_pid() const;
  // Of all its runs.
  [[nodiscard]] std::string log() const;
  [[nodiscard]] bool has_logged(std::string_view words) const {
    return log().find(words) != std::string::npos;
  }

  Command flags;  // Of `strake serve`.

 private:
  void end_with(int signal, int expected_code);

  TempFolder home_;
  ReservedPort ports_{5};
  std::optional<Process> process_;
  std::string earlier_log_;
};

// Three machines, set up as the manual says.
class Machines {
 public:
  // Returns once all are in sync, and each one's etcd has a vote.
  explicit Machines(const Command& flags = {});
  Machines(const Machines&) = delete;
  Machines& operator=(const Machines&) = delete;
  // Fails the test if a server crashed or does not stop cleanly. Shows the logs of a failed test.
  ~Machines();

  [[nodiscard]] const std::string& url() const { return url_; }
  [[nodiscard]] std::array<Machine, 3>& all() { return all_; }
  [[nodiscard]] nlohmann::json status() const { return cluster_status(url_); }
  // What the status says of one member.
  [[nodiscard]] nlohmann::json status_of(const Machine& machine) const;

  // Waits until a machine serves, other than `not_this`.
  Machine& primary(const Machine* not_this = nullptr);
  // The primary, and then the other two.
  [[nodiscard]] std::tuple<Machine&, Machine&, Machine&> by_role();
  void await_in_sync(std::size_t count) const;
  // Also until no problem is left, and all three of etcd vote.
  void await_health();
  // Gives a machine whose folder is gone the place of `name`, and starts it.
  void replace(const std::string& name, Machine& machine) const;
  void switch_to(const Machine& machine);

 private:
  // Once this has returned, the destructor runs even if the rest of the constructor throws.
  struct Unfounded {};
  explicit Machines(Unfounded /*tag*/) {}

  std::array<Machine, 3> all_;
  std::string url_;
};

}  // namespace strake::test
