#include "support/server_process.hpp"

#include <netinet/in.h>
#include <sys/socket.h>
#include <unistd.h>

#include <csignal>
#include <iostream>

#include <gtest/gtest.h>

#include "base/check.hpp"

namespace strake::test {
namespace {

// The first line that a command prints, which must succeed.
std::string ask_strake(const Command& arguments) {
  const Ran ran = run_strake(arguments);
  if (ran.code != 0) throw std::runtime_error("strake " + arguments[0] + " failed: " + ran.err);
  return ran.out.substr(0, ran.out.find('\n'));
}

Command joined(Command first, const Command& rest) {
  first.insert(first.end(), rest.begin(), rest.end());
  return first;
}

}  // namespace

Command strake_command(const Command& arguments) { return joined({STRAKE_PROGRAM}, arguments); }

Ran run_strake(const Command& arguments, std::string_view input) {
  return run(strake_command(arguments), input);
}

// Sockets with SO_REUSEADDR may share a port so long as only one of them listens.
ReservedPort::ReservedPort() : socket_(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)) {
  const int on = 1;
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  socklen_t size = sizeof address;
  auto* generic = reinterpret_cast<sockaddr*>(&address);
  check(bind(socket_, generic, size) == 0 && getsockname(socket_, generic, &size) == 0 &&
            setsockopt(socket_, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on) == 0,
        "a test can take a port");
  number_ = ntohs(address.sin_port);
}

ReservedPort::~ReservedPort() { close(socket_); }

ServerProcess::ServerProcess(ServerOptions options) : options_(std::move(options)) {
  ask_strake({"init", folder()});
  url_ = ask_strake({"url", folder(), "--address", port_.address()});
  start();
}

ServerProcess::~ServerProcess() {
  try {
    if (up_ && (testing::Test::HasFailure() || std::uncaught_exceptions() > 0))
      std::cout << process_->stacks();
    if (up_) stop();
  } catch (const std::exception& error) {
    ADD_FAILURE() << error.what();
  }
}

std::string ServerProcess::add_user(const std::string& name, const std::string& role) const {
  return ask_strake({"user", "add", folder(), name, "--role", role, "--address", port_.address()});
}

void ServerProcess::launch() {
  check(!up_, "a test starts one server at a time");
  process_.emplace(
      joined(options_.wrapper, strake_command(joined({"serve", folder(), "--listen",
                                                      port_.address(), "--memory", options_.memory},
                                                     options_.flags))));
}

void ServerProcess::start_waiting() {
  launch();
  const auto has = [this](const char* words) { return log().find(words) != std::string::npos; };
  std::ignore = eventually([&] { return has("nobody is served") || has(" ready ") || !running(); });
  if (has(" ready ") || !has("nobody is served")) {
    throw std::runtime_error("the server did not wait:\n" + log() + process_->stacks());
  }
}

void ServerProcess::start_unchecked() {
  start_waiting();
  if (run_strake({"archive", "skip", folder()}).code != 0) throw std::runtime_error("no skip");
  await_ready();
}

void ServerProcess::set_archive(const std::filesystem::path& archive, int code) {
  const Ran set = run_strake({"archive", "set", folder(), archive});
  if (set.code != code) throw std::runtime_error(set.err);
  set_flags({"--archive", archive});
}

void ServerProcess::await_ready() {
  const auto ready = [this] { return log().find(" ready ") != std::string::npos; };
  if (!eventually([&] { return ready() || !process_->running(); }) || !ready()) {
    throw std::runtime_error("the server did not start:\n" + log() + process_->stacks());
  }
  up_ = true;
}

void ServerProcess::kill() { end_with(SIGKILL, 128 + SIGKILL); }

void ServerProcess::stop() {
  thaw();
  end_with(SIGTERM, 0);
}

int ServerProcess::wait() {
  up_ = false;
  return process_->wait();
}

void ServerProcess::freeze() const { process_->freeze(); }
void ServerProcess::thaw() const { process_->signal(SIGCONT); }

void ServerProcess::end_with(int signal, int expected_code) {
  process_->signal(signal);
  if (const int code = wait(); code != expected_code) {
    throw std::runtime_error("the server ended with code " + std::to_string(code) + ":\n" + log());
  }
}

}  // namespace strake::test
