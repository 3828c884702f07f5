#include "core/revisions/revision_rules.hpp"

#include <fmt/format.h>

#include "model/revision.hpp"

namespace strake::core {
namespace {

constexpr Duration between_expiries = std::chrono::milliseconds(100);
constexpr Duration longest_between_looks = std::chrono::minutes(1);  // The clock may be set.

std::optional<RevisionExpiry> first_to_expire(const RevisionList& list) {
  if (list.expiries.empty()) return std::nullopt;
  return std::ranges::min(list.expiries, {}, &RevisionExpiry::time);
}

// Nothing is dropped to make room, so an account may hold only as much as it leaves free.
std::optional<Failure> lack_of_room(const std::string& account, const RevisionList& list) {
  std::size_t count = 0;
  std::uint64_t bytes = 0;
  for (const RevisionInfo& info : list.all) {
    if (info.account != account) continue;
    ++count;
    bytes = std::min(bytes + info.bytes, list.bytes);
  }
  if (list.all.size() + count + 2 > limits::revisions) {
    return Failure{Cause::limit_exceeded,
                   fmt::format("there may be {} revisions, and this account has its share, {}; ask "
                               "an administrator to drop one",
                               limits::revisions, count)};
  }
  if (list.bytes + bytes < list.limit) return std::nullopt;
  return Failure{
      Cause::limit_exceeded,
      fmt::format("revisions keep {} bytes of the {} that they may, and this account has its "
                  "share; ask an administrator to drop one, or to raise `revision-limit`",
                  list.bytes, list.limit)};
}

std::optional<Failure> refusal_to_create(const Revision& wanted, const Peer& peer,
                                         const RevisionList& list) {
  if (!writes_everything(peer.role)) return read_only_account();
  for (const RevisionInfo& info : list.all) {
    if (info.revision.name == wanted.name) {
      return Failure{
          Cause::already_exists,
          fmt::format("there is already a revision {:?}; choose another name", wanted.name)};
    }
    if (info.revision.id == wanted.id) {
      return Failure{Cause::conflict, "another revision has drawn the same id; run this again"};
    }
  }
  return lack_of_room(peer.account, list);
}

}  // namespace

Failure no_such_revision(const Revision& wanted) {
  return {Cause::not_found,
          fmt::format("revision {:?} {}; `strake revision list` shows those that there are",
                      wanted.name, wanted.id == 0 ? "does not exist" : "has been dropped")};
}

Ruling RevisionRules::rule_on(Transaction& transaction, const Peer& peer, CommitNumber commit,
                              CommitNumber visible,
                              std::span<const Transaction* const> partly_logged) {
  if (visible < last_order_) return Admission::page_awaited;
  const auto& [revision, drops, expires_after] = *transaction.revision;
  const RevisionRecord record{revision, peer.account, store_.time_of_day()};
  RevisionOrder order = record;
  if (expires_after) order = ExpiringRevision{record, record.created + *expires_after};
  if (drops) {
    if (peer.role != Role::administrator) return only_administrators();
    const auto found = store_.open_revision(revision);
    if (!found) return no_such_revision(revision);
    order = RevisionDrop{found->id};
  } else if (auto failure = refusal_to_create(revision, peer, store_.revisions())) {
    const auto first = first_to_expire(store_.revisions());
    if (failure->cause == Cause::denied || !first || first->time > record.created) {
      return std::move(*failure);
    }
    awaited_ = true;
    next_look_ = Time();
    return Admission::page_awaited;
  }
  std::vector<Redo> parts{redo_of(order)};
  std::vector<const Redo*> overtaken;
  for (const Transaction* other : partly_logged.first(drops ? 0 : partly_logged.size())) {
    for (const Redo& part : other->parts) overtaken.push_back(&part);
  }
  const Admission admission =
      store_.admit(parts, {.note_bytes = transaction.note.size()}, overtaken);
  if (admission != Admission::granted) return admission;
  transaction.parts = std::move(parts);
  last_order_ = commit;
  if (expires_after) next_look_ = Time();
  return admission;
}

std::optional<Revision> RevisionRules::take_expired(Time now) {
  next_look_ = now + between_expiries;
  if (store_.newest().commit() < last_order_) return std::nullopt;
  const RevisionList list = store_.revisions();
  const auto first = first_to_expire(list);
  const Duration left = first ? first->time - store_.time_of_day() : Duration::max();
  if (left > Duration()) {
    next_look_ = first ? now + std::min(left, longest_between_looks) : never;
    return std::nullopt;
  }
  for (const RevisionInfo& info : list.all) {
    if (info.revision.id == first->id) return info.revision;
  }
  return std::nullopt;
}

}  // namespace strake::core
