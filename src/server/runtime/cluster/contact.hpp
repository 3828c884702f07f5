#pragma once
#include "folder/folder.hpp"
#include "runtime/cluster/greeting.hpp"
#include "runtime/cluster/invitation.hpp"

namespace strake::server {

// How a command reaches the members of a cluster, whether or not one of them serves. Calls throw a
// member's refusal, or Unavailable if none answers.
class Contact {
 public:
  // By an administrator's URL.
  Contact(const net::Url& url, Duration timeout);
  Contact(const Invitation& invitation, Duration timeout);
  // By a member's folder. Throws WrongFolder.
  Contact(const Folder& folder, Duration timeout)
      : Contact(folder, MemberFile::read(folder.directory()), timeout) {}
  Contact(const Folder& folder, const MemberFile& file, Duration timeout);

  // Asks all members at once, and any others that they name. The best informed is first.
  [[nodiscard]] std::vector<Overview> survey() const;
  // Likewise, and asks again for some seconds while one that the first hears has not answered.
  [[nodiscard]] std::vector<Overview> survey_of_the_running() const;
  // As survey(), but waits longer for each, since something depends on which of them run.
  [[nodiscard]] std::vector<Overview> census() const;
  [[nodiscard]] cluster::Status status() const { return survey().front().status; }
  [[nodiscard]] Overview ask(const cluster::Address& member,
                             const Greeting::Request& request) const;
  // A member's address for clients at which a server has the database's key, but does not answer as
  // a member of this cluster: a restore, or the result of `force` or `dissolve`.
  [[nodiscard]] std::optional<net::Address> find_other_copy() const;
  [[nodiscard]] bool is_by_account() const { return !account_.empty(); }
  [[nodiscard]] Duration timeout() const { return timeout_; }

 private:
  // It waits that much longer for others once one has answered. With none, one is enough.
  [[nodiscard]] std::vector<Overview> ask(const std::vector<net::Address>& members,
                                          const Greeting::Request& request,
                                          std::optional<Duration> for_others) const;

  std::vector<net::Address> members_;
  std::string key_;
  std::string account_;
  std::string secret_;
  std::optional<std::uint32_t> invited_;
  Duration timeout_;
};

}  // namespace strake::server
