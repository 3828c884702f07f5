#include "core/transactions/adoptions.hpp"

#include <algorithm>

#include <fmt/format.h>

namespace strake::core {

using protocol::PageObjects;

namespace {

// It is kept twice: as a notice, and to check commits against.
std::size_t weight_of_adoption(const PageObjects& ids) {
  return 192 + 16 * ids.objects.ranges().size();
}

}  // namespace

void Adoptions::note_grant(ExtentIndex extent, SessionId holder) {
  auto& holders = holders_[extent];
  const auto needless = [&](SessionId id) { return id == holder || sessions_.find(id) == nullptr; };
  holders.erase(std::ranges::remove_if(holders, needless).begin(), holders.end());
  holders.push_back(holder);
}

SmallVector<Session*, 4> Adoptions::holders_of(PageId page) const {
  SmallVector<Session*, 4> open;
  const auto* holders = find_in(holders_, extent_of(page));
  if (holders == nullptr) return open;
  for (const SessionId id : *holders) {
    Session* holder = sessions_.find(id);
    if (holder != nullptr && holder->open) open.push_back(holder);
  }
  return open;
}

std::optional<Failure> Adoptions::refusal(const Transaction& adopter,
                                          std::span<const PageObjects> adopted, Time now) {
  const Peer& peer = sessions_.find(adopter.session)->peer;
  if (!may_write(peer.role)) return read_only_account();
  std::size_t weight = weights_[peer.account];
  for (const PageObjects& part : adopted) {
    if (part.objects.empty()) continue;
    const ObjectId last = object_id(part.page, part.objects.ranges().back().last);
    const ObjectId first = object_id(part.page, part.objects.ranges().front().first);
    if (!issued(space_.all(), last) || is_foreign(space_.all(), first)) {
      return Failure{
          Cause::misuse,
          fmt::format("id {} was never given out: take one from reserve()", fmt::underlying(last)),
          last};
    }
    weight += holders_of(part.page).size() * weight_of_adoption(part);
    if (weight > settings_.session_pool) {
      last_refusal_ = now;
      return Failure{Cause::unavailable,
                     "the server has no room to tell other clients of so many ids given to "
                     "create_at; try again shortly"};
    }
  }
  return std::nullopt;
}

bool Adoptions::adopt(Transaction& adopter, std::span<const PageObjects> adopted, Time now) {
  if (adopted.empty()) return true;
  if (const auto failure = refusal(adopter, adopted, now)) {
    transactions_.abort(adopter, *failure);
    return false;
  }
  if (!adopter.aborted) adopter.aborted = std::make_shared<bool>(false);
  std::size_t& weights = weights_.at(sessions_.find(adopter.session)->peer.account);
  for (const PageObjects& part : adopted) {
    if (part.objects.empty()) continue;
    for (Session* holder : holders_of(part.page)) {
      tell(*holder, {.ids = part,
                     .adopter = adopter.id(),
                     .when = now,
                     .aborted = adopter.aborted,
                     .weights = &weights});
    }
  }
  return true;
}

void Adoptions::tell(Session& holder, Session::Adoption adoption) {
  *adoption.weights += weight_of_adoption(adoption.ids);
  adoption.sent_in = holder.mailbox().post_adoption(adoption.ids);
  const PageObjects& adopted = holder.adoptions.emplace_back(std::move(adoption)).ids;
  SmallVector<Transaction*, 4> waiting;
  for (const auto& [key, transaction] : holder.transactions) {
    using enum Transaction::Phase;
    if (transaction->phase == committing || transaction->phase == certifying) {
      waiting.push_back(transaction);
    }
  }
  for (Transaction* transaction : waiting) abort_if_it_writes(*transaction, adopted);
}

void Adoptions::on_answer(Session& session, MessageNumber seen) {
  auto& unseen = session.adoptions;
  const auto rest = std::ranges::upper_bound(unseen, seen, {}, &Session::Adoption::sent_in);
  for (auto adoption = unseen.begin(); adoption != rest; ++adoption) {
    *adoption->weights -= weight_of_adoption(adoption->ids);
  }
  if (rest == unseen.end()) {
    unseen = std::vector<Session::Adoption>();
  } else {
    unseen.erase(unseen.begin(), rest);
  }
}

bool Adoptions::holds_up_others(const Session& session, Time now) const {
  if (session.adoptions.empty()) return false;
  const Time oldest = session.adoptions.front().when;
  return now - oldest > 2 * settings_.session_lease &&
         last_refusal_ > oldest + settings_.session_lease;
}

bool Adoptions::vet(const Session& session, Transaction& transaction) {
  return std::ranges::none_of(session.adoptions, [&](const Session::Adoption& adoption) {
    return adoption.adopter != transaction.id() && !*adoption.aborted &&
           abort_if_it_writes(transaction, adoption.ids);
  });
}

bool Adoptions::abort_if_it_writes(Transaction& transaction, const PageObjects& adopted) {
  // A change of a check-out or a revision lists a page, but has no redo yet.
  if (transaction.redo_bytes == 0 || !std::ranges::binary_search(transaction.pages, adopted.page))
    return false;
  const auto last_page = [](const Redo& part) { return part.pages().back().page; };
  const Redo& part = *std::ranges::lower_bound(transaction.parts, adopted.page, {}, last_page);
  const auto redo = std::ranges::lower_bound(part.pages(), adopted.page, {}, &PageRedo::page);
  const auto serial = redo->objects.overlap(adopted.objects);
  if (!serial) return false;
  transactions_.abort(transaction, protocol::lost_to_adoption(object_id(adopted.page, *serial)));
  return true;
}

}  // namespace strake::core
