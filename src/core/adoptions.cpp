#include "core/adoptions.hpp"

#include <algorithm>

#include <fmt/format.h>

namespace strake::core {

using protocol::PageObjects;

void Adoptions::note_grant(ExtentIndex extent, SessionId holder) {
  auto& holders = holders_[extent];
  const auto needless = [&](SessionId id) { return id == holder || sessions_.find(id) == nullptr; };
  holders.erase(std::ranges::remove_if(holders, needless).begin(), holders.end());
  holders.push_back(holder);
}

bool Adoptions::adopt(Transaction& adopter, std::span<const PageObjects> adopted) {
  for (const PageObjects& part : adopted) {
    if (part.objects.empty()) continue;
    const ObjectId last = object_id(part.page, part.objects.ranges().back().last);
    const ObjectId first = object_id(part.page, part.objects.ranges().front().first);
    if (!issued(space_.all(), last) || is_foreign(space_.all(), first)) {
      transactions_.abort(
          adopter,
          {Cause::misuse,
           fmt::format("id {} was never given out: take one from reserve()", fmt::underlying(last)),
           last});
      return false;
    }
    const auto* holders = find_in(holders_, extent_of(part.page));
    if (holders == nullptr) continue;
    for (const SessionId id : *holders) {
      if (Session* holder = sessions_.find(id); holder != nullptr && holder->open) {
        tell(*holder, adopter, part);
      }
    }
  }
  return true;
}

void Adoptions::tell(Session& holder, const Transaction& adopter, const PageObjects& adopted) {
  holder.notices.adopted.push_back(adopted);
  holder.adoptions.push_back({adopted, adopter.id(), holder.sent + 1});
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
  unseen.erase(unseen.begin(),
               std::ranges::upper_bound(unseen, seen, {}, &Session::Adoption::sent_in));
}

bool Adoptions::vet(const Session& session, Transaction& transaction) {
  return std::ranges::none_of(session.adoptions, [&](const Session::Adoption& adoption) {
    return adoption.adopter != transaction.id() && abort_if_it_writes(transaction, adoption.ids);
  });
}

bool Adoptions::abort_if_it_writes(Transaction& transaction, const PageObjects& adopted) {
  for (const Redo& part : transaction.parts) {
    const auto redo = std::ranges::lower_bound(part.pages(), adopted.page, {}, &PageRedo::page);
    if (redo == part.pages().end() || redo->page != adopted.page) continue;
    if (const auto serial = redo->objects.overlap(adopted.objects)) {
      transactions_.abort(transaction,
                          protocol::lost_to_adoption(object_id(adopted.page, *serial)));
      return true;
    }
  }
  return false;
}

}  // namespace strake::core
