#include "core/sessions/failure_counts.hpp"

#include <algorithm>

#include "model/remnant.hpp"

namespace strake::core {
namespace {

using protocol::Cause;

std::string_view name_of_error(Cause cause) {
  switch (cause) {
    case Cause::already_exists: return "already_exists";
    case Cause::claim_lost: return "claim_lost";
    case Cause::claimed: return "claimed";
    case Cause::conflict: return "conflict";
    case Cause::corrupt: return "corrupt";
    case Cause::denied: return "denied";
    case Cause::history_discarded: return "history_discarded";
    case Cause::limit_exceeded: return "limit_exceeded";
    case Cause::misuse: return "misuse";
    case Cause::not_found: return "not_found";
    case Cause::snapshot_expired: return "snapshot_expired";
    case Cause::storage_full: return "storage_full";
    default: return "unavailable";
  }
}

bool is_forbidden(const protocol::PageReply& reply) {
  const auto remnant = Remnant::of(reply.content);
  return remnant && remnant->loss.commit == Remnant::Loss::forbidden;
}

}  // namespace

void FailureCounts::note(const protocol::ServerMessage& message, bool limited) {
  const auto& losses = message.notices.losses;
  for (const protocol::Loss& loss : losses) add(loss.failure.cause);
  for (const protocol::Answer& answer : message.answers) {
    if (const auto* failure = std::get_if<protocol::Failure>(&answer.reply)) {
      // The requests of a transaction that aborts fail along with it.
      const auto is_cause = [&](const protocol::Loss& loss) {
        return loss.failure.message == failure->message;
      };
      if (std::ranges::none_of(losses, is_cause)) add(failure->cause);
    }
    const auto* pages = limited ? std::get_if<protocol::Pages>(&answer.reply) : nullptr;
    if (pages != nullptr && std::ranges::any_of(pages->pages, is_forbidden)) add(Cause::denied);
  }
}

void FailureCounts::add(Cause cause) {
  const auto* found = std::ranges::find(causes, name_of_error(cause));
  counts_.at(found - causes.begin()).fetch_add(1, std::memory_order_relaxed);
}

std::vector<std::pair<const char*, std::uint64_t>> FailureCounts::all() const {
  std::vector<std::pair<const char*, std::uint64_t>> named;
  named.reserve(causes.size());
  for (std::size_t i = 0; i < causes.size(); ++i) named.emplace_back(causes[i], counts_[i]);
  return named;
}

}  // namespace strake::core
