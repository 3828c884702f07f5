#include <strake/claim.hpp>

#include "api/attempt.hpp"

namespace strake {
namespace {

using Parting = client::ClaimedObjects::Parting;

// It does not wait for a server that has already kept the caller waiting.
void let_go(const std::shared_ptr<client::Client>& client, protocol::Key claim,
            Parting parting) noexcept {
  const auto left = client->release(claim, parting);
  if (left.empty() || !client->in_touch()) return;
  const client::WaitRecord::Hidden hidden;
  try {
    api::Attempt view(client);  // With no rerun, which would wait for the next session.
    view.open().work.date_left_claims(left);
  } catch (const std::exception&) {
    return;  // Later changes to them count too, until the next session begins.
  }
}

}  // namespace

Claim::Claim(std::shared_ptr<client::Client> client, std::uint64_t key)
    : client_(std::move(client)), key_(key) {}

Claim& Claim::operator=(Claim&& other) noexcept {
  Claim taken(std::move(other));
  std::swap(client_, taken.client_);
  std::swap(key_, taken.key_);
  return *this;
}

Claim::~Claim() {
  if (client_) let_go(client_, key_, Parting::dropped);
}

bool Claim::held() const { return client_ && client_->holds(key_); }

void Claim::release() noexcept {
  if (const auto client = std::exchange(client_, nullptr)) let_go(client, key_, Parting::released);
}

}  // namespace strake
