#pragma once
#include <functional>

#include "base/mutex.hpp"
#include "protocol/handshake.hpp"
#include "runtime/listener/stray_clients.hpp"

namespace strake::server {

class AccountService;
class ActiveAccounts;
class ServiceHost;

// Where the listener sends a client that has said hello: to the service, or away to another member.
// On a single server it never changes. Thread-safe.
class Routing {
 public:
  struct State {
    // Both are null while this server does not serve.
    ServiceHost* host = nullptr;
    AccountService* account_service = nullptr;
    // Then clients are told this: at once if it names a primary. Otherwise they first wait for a
    // while, so that a failover finds their handshakes done.
    protocol::Failure rejection{protocol::Cause::not_primary, "this member is starting"};
    // A standby serves the clients that prefer one. These two are null while it does not.
    ServiceHost* readers_host = nullptr;
    const ActiveAccounts* readers_accounts = nullptr;
    // Is told of each such Hello that finds them so, and again while it waits.
    std::function<void()> on_reader;
    std::optional<protocol::Members> members;
    // Is shown each Hello that the service will not judge, with its account unchecked.
    std::function<void(protocol::Hello)> on_unserved;
    // Is shown each account that is admitted, with its secret.
    std::function<void(const ActiveAccounts&, const std::string&, const std::string&)> on_admitted;
  };

  explicit Routing(State state) : state_(std::move(state)) {}

  // Nobody else uses the state until `use` returns.
  template <class Use>
  auto visit(Use use) {
    const MutexLock lock(mutex_);
    return use(state_);
  }
  [[nodiscard]] StrayClients& strays() { return strays_; }

 private:
  StrayClients strays_;
  Mutex mutex_;
  State state_ STRAKE_GUARDED_BY(mutex_);
};

// The only frame of a member that checks whether another's port for clients can be reached. It is
// echoed.
inline constexpr std::uint32_t probe_hello = 0x8000'0002;

}  // namespace strake::server
