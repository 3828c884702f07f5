#include "cluster/machines.hpp"

#include <csignal>

#include <gtest/gtest.h>

#include "etcd/gateway.hpp"
#include "folder/membership.hpp"

namespace strake::test {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::json;

template <class Condition>
void await(const std::string& url, const char* what, Condition holds) {
  if (eventually(holds)) return;
  throw std::runtime_error(std::string("gave up on ") + what + ": " + cluster_status(url).dump());
}

std::size_t voters_of_etcd(const Machine& machine) {
  const auto membership = Membership::required_of(machine.folder());
  etcd::Gateway gateway(membership.secret(Folder(machine.folder()).keys()),
                        {port_of(membership.member(), Port::etcd_clients)});
  const Json members = gateway.call({"/v3/cluster/member/list"}, hang_time).at("members");
  return std::ranges::count_if(members, [](const Json& one) { return !one.contains("isLearner"); });
}

}  // namespace

Json cluster_status(const std::string& url) {
  const Ran ran = run_strake({"cluster", "status", "--json", "--url", url});
  return ran.code == 0 ? Json::parse(ran.out) : Json();
}

std::string put_text(const std::string& url, const std::string& name, const std::string& text) {
  const Ran ran = run_strake({"put", name, "--timeout", "50", "--url", url}, text);
  if (ran.code != 0) throw std::runtime_error("strake put failed: " + ran.err);
  return ran.out.substr(0, ran.out.find('\n'));
}

std::string get_text(const std::string& url, const std::string& name) {
  return ask_strake({"get", name, "--timeout", "50", "--url", url});
}

std::string Machine::name() const { return Membership::required_of(folder()).member().name; }

std::string Machine::metrics_url() const {
  return "127.0.0.1:" + std::to_string(ports_.number() + ports_of_a_member);
}

void Machine::start() {
  earlier_log_ = log();
  Command command = strake_command({"serve", folder(), "--memory", "1GiB", "--store-memory",
                                    "16MiB", "--metrics", metrics_url()});
  command.insert(command.end(), flags.begin(), flags.end());
  process_.emplace(command);
  const auto ready = [&] { return process_->err().find(" ready ") != std::string::npos; };
  if (!eventually([&] { return ready() || !running(); }) || !ready()) {
    throw std::runtime_error("a member did not start:\n" + log());
  }
}

void Machine::kill() { end_with(SIGKILL, 128 + SIGKILL); }
void Machine::stop() { end_with(SIGTERM, 0); }
void Machine::freeze() const { process_->signal(SIGSTOP); }
void Machine::thaw() const { process_->signal(SIGCONT); }

void Machine::end_with(int signal, int expected_code) {
  if (!process_) return;
  process_->signal(signal);
  thaw();
  const int code = process_->wait();
  earlier_log_ = log();
  process_.reset();
  if (code != expected_code)
    throw std::runtime_error("a member ended with " + std::to_string(code));
}

void Machine::lose_store() const {
  for (const char* part : {"state", "log", "pages"}) fs::remove_all(folder() / part);
}

pid_t Machine::etcd_pid() const {
  for (const fs::path& thread :
       fs::directory_iterator("/proc/" + std::to_string(pid()) + "/task")) {
    if (const std::string children = read_file(thread / "children"); !children.empty()) {
      return std::stoi(children);
    }
  }
  throw std::runtime_error("a member runs no etcd");
}

std::string Machine::log() const { return earlier_log_ + (process_ ? process_->err() : ""); }

Machines::Machines(const Command& flags) : Machines(Unfounded{}) {
  for (Machine& machine : all_) {
    if (url_.empty()) {
      ask_strake({"cluster", "init", machine.folder(), "--address", machine.address()});
    } else {
      ask_strake(
          {"cluster", "join", machine.folder(), "--address", machine.address(), "--url", url_});
    }
    machine.flags = flags;
    machine.start();
    url_ = ask_strake({"url", machine.folder()});
    primary();
  }
  await_health();
}

Machines::~Machines() {
  for (Machine& machine : all_) {
    try {
      machine.stop();
    } catch (const std::exception& error) {
      ADD_FAILURE() << error.what();
    }
  }
  if (!testing::Test::HasFailure() && std::uncaught_exceptions() == 0) return;
  for (const Machine& machine : all_) {
    std::cerr << machine.address() << ":\n"
              << machine.log() << read_file(machine.folder() / "etcd" / "etcd.log");
  }
}

Json Machines::status_of(const Machine& machine) const {
  for (Json found = status(); const Json& member : found["members"]) {
    if (member.at("address") == machine.address()) return member;
  }
  return {};
}

Machine& Machines::primary(const Machine* not_this) {
  Machine* found = nullptr;
  await(url_, "a primary", [&] {
    const Json name = status()["primary"];
    for (Machine& machine : all_) {
      if (machine.running() && &machine != not_this && name == machine.name()) found = &machine;
    }
    return found != nullptr;
  });
  return *found;
}

std::tuple<Machine&, Machine&, Machine&> Machines::by_role() {
  const auto first = static_cast<std::size_t>(&primary() - all_.data());
  return {all_[first], all_[(first + 1) % all_.size()], all_[(first + 2) % all_.size()]};
}

void Machines::await_in_sync(std::size_t count) const {
  await(url_, "the in-sync set", [&] {
    Json found = status();
    return !found["primary"].is_null() && found["in_sync"].size() == count;
  });
}

void Machines::await_health() {
  await(url_, "health", [&] {
    return status()["problems"] == Json::array() &&
           std::ranges::all_of(
               all_, [&](const Machine& one) { return voters_of_etcd(one) == all_.size(); });
  });
}

void Machines::replace(const std::string& name, Machine& machine) const {
  await(url_, "a replacement", [&] {
    return run_strake({"cluster", "replace", name, machine.folder(), "--address", machine.address(),
                       "--url", url_})
               .code == 0;
  });
  machine.start();
}

// On a busy machine a standby may drop out for a moment, and the command then rightly refuses.
void Machines::switch_to(const Machine& machine) {
  await(url_, "a switchover", [&] {
    return &primary() == &machine ||
           run_strake({"cluster", "switchover", "--to", machine.name(), "--url", url_}).code == 0;
  });
}

}  // namespace strake::test
