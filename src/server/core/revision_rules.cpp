#include "core/revision_rules.hpp"

#include <fmt/format.h>

#include "model/limits.hpp"

namespace strake::core {
namespace {

std::optional<Failure> refusal_to_create(const Object& object, const Peer& peer,
                                         const RevisionList& revisions) {
  const auto record = RevisionRecord::read(object);
  if (!record || record->name.empty() || record->name.size() > limits::revision_name ||
      record->account != peer.account) {
    return Failure{Cause::misuse, "that is not the record of a revision by this account"};
  }
  for (const RevisionEntry& entry : revisions.entries) {
    if (entry.record.name == record->name) {
      return Failure{
          Cause::already_exists,
          fmt::format("there is already a revision {:?}; choose another name, or drop it",
                      record->name)};
    }
    if (entry.serial == object.serial) {
      return Failure{Cause::conflict, "another revision has that id; run it again"};
    }
  }
  if (revisions.entries.size() >= limits::revisions) {
    return Failure{Cause::limit_exceeded,
                   fmt::format("a database may have {} revisions; drop one", limits::revisions)};
  }
  if (const auto [bytes, limit] = revisions.space; bytes > 0 && bytes >= limit) {
    return Failure{Cause::limit_exceeded,
                   fmt::format("revisions take {} bytes, and may have {}; drop one, or have the "
                               "administrator raise `revision-limit` or free some disk space",
                               bytes, limit)};
  }
  return std::nullopt;
}

std::optional<Failure> refusal_to_drop(Serial serial, const Peer& peer,
                                       const RevisionList& revisions) {
  const auto entry = std::ranges::find(revisions.entries, serial, &RevisionEntry::serial);
  if (entry == revisions.entries.end()) {
    return Failure{Cause::not_found, "that revision has already been dropped"};
  }
  if (peer.role == Role::administrator || peer.account == entry->record.account)
    return std::nullopt;
  return Failure{
      Cause::denied,
      fmt::format("only an administrator, or the account {:?} that created revision {:?}, "
                  "may drop it; ask one of them",
                  entry->record.account, entry->record.name)};
}

}  // namespace

bool changes_revisions(const Transaction& transaction) {
  bool changes = false;
  transaction.for_each_page([&](const PageRedo& redo) { changes |= redo.page == revisions_page; });
  return changes;
}

std::optional<Failure> revision_refusal(const Transaction& transaction, const Peer& peer,
                                        const RevisionList& revisions) {
  const auto pages = transaction.parts.front().pages();
  const auto serials = pages.front().objects.ranges();
  if (transaction.parts.size() > 1 || pages.size() > 1 || pages.front().patches ||
      serials.front().first != serials.back().last) {
    return Failure{Cause::misuse, "a commit that creates or drops a revision may do nothing else"};
  }
  const Page put = apply_redo({}, {&pages.front().records, 1});
  return put.count() > 0 ? refusal_to_create(put[0], peer, revisions)
                         : refusal_to_drop(serials.front().first, peer, revisions);
}

}  // namespace strake::core
