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
  return Grants::parse(
      insist<Grants::Encoded>(lock, protocol::RightsRequest(protocol::ListGrants{})));
}

void Client::list_owners(protocol::AskOwners wanted,
                         const std::function<void(protocol::Owners)>& each) {
  for (wanted.first.value = 0; wanted.first.value;) {
    Lock lock(mutex_);
    auto some = insist<protocol::Owners>(lock, protocol::RightsRequest(wanted));
    lock.unlock();
    wanted.first = some.next;
    each(std::move(some));
  }
}

}  // namespace strake::client
