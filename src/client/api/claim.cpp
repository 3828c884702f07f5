#include <strake/claim.hpp>

#include "engine/client.hpp"

namespace strake {

Claim::Claim(std::shared_ptr<client::Client> client, std::uint64_t key)
    : client_(std::move(client)), key_(key) {}

Claim& Claim::operator=(Claim&& other) noexcept {
  Claim taken(std::move(other));
  std::swap(client_, taken.client_);
  std::swap(key_, taken.key_);
  return *this;
}

Claim::~Claim() {
  if (client_) client_->release(key_, client::ClaimedObjects::Parting::dropped);
}

bool Claim::held() const { return client_ && client_->holds(key_); }

void Claim::release() noexcept {
  if (const auto client = std::exchange(client_, nullptr)) client->release(key_);
}

}  // namespace strake
