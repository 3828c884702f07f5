// What an administrator's Client asks about rights. Each request is safe to repeat.
#include "engine/client.hpp"

namespace strake::client {

protocol::GrantsChanged Client::change_grants(GrantChange change) {
  Lock lock(mutex_);
  return insist<protocol::GrantsChanged>(
      lock, protocol::RightsRequest(protocol::ChangeGrants{std::move(change)}));
}

Grants Client::grants() {
  Lock lock(mutex_);
  return insist<Grants>(lock, protocol::RightsRequest(protocol::ListGrants{}));
}

protocol::Owners Client::owners(bool known) {
  Lock lock(mutex_);
  return insist<protocol::Owners>(lock, protocol::RightsRequest(protocol::AskOwners{known}));
}

}  // namespace strake::client
