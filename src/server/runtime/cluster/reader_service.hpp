#pragma once
#include "runtime/accounts/active_accounts.hpp"
#include "runtime/connections/service_host.hpp"

namespace strake::server {

// A standby's service for the clients that prefer one, with the accounts that it honours. The log
// keeps both up to date.
class ReaderService {
 public:
  // Replica::prepare_for_readers() comes first.
  ReaderService(core::Settings settings, std::size_t pool_bytes, Store& store,
                ServiceHost::Dependencies dependencies);

  [[nodiscard]] ServiceHost& host() { return host_; }
  [[nodiscard]] const ActiveAccounts& accounts() const { return accounts_; }
  // Takes in what the store has applied since the last call. From one thread at a time.
  void catch_up();

 private:
  Store& store_;
  ActiveAccounts accounts_;
  ServiceHost host_;
};

}  // namespace strake::server
