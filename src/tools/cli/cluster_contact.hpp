#pragma once
#include "cli/client_commands.hpp"
#include "folder/membership.hpp"
#include "runtime/cluster/greeting.hpp"

namespace strake::cli {

// How a command reaches the members of a cluster, whether or not one of them serves.
class Contact {
 public:
  using Request = decltype(server::Greeting::request);

  // By an administrator's URL.
  explicit Contact(const Target& target);
  // By the folder of a member, or of a cluster on this machine. Throws WrongFolder.
  explicit Contact(const Folder& folder);

  // Asks all members at once. The best informed answer is first. Throws Denied, or Unavailable if
  // none answers.
  [[nodiscard]] std::vector<server::Answer> ask_all(const Request& request) const;
  [[nodiscard]] cluster::Status status() const {
    return ask_all(server::AskStatus{}).front().status;
  }
  // Throws the member's failure.
  void tell(const cluster::Address& member, const Request& request) const;

 private:
  [[nodiscard]] std::vector<server::Answer> ask(const std::vector<net::Address>& members,
                                                const Request& request) const;

  std::vector<net::Address> members_;
  std::string key_;
  std::string account_;
  std::string secret_;
  Duration timeout_ = std::chrono::seconds(2);
};

}  // namespace strake::cli
