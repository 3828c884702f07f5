// Work's adds. An add reads nothing, but it can reach only a plain object. So the client names a
// state in which it saw each one plain, and the server refuses the commit if any may not be now.
#include <strake/errors.hpp>

#include "engine/work.hpp"

namespace strake::client {
namespace {

constexpr std::size_t most_remembered = 4096;

}  // namespace

bool Work::add(ObjectId id, std::uint64_t offset, std::uint64_t amount) {
  const WriteSet::Write* earlier = writes_.find(id);
  if (earlier != nullptr && earlier->start != WriteSet::Write::Start::committed) return false;
  const std::optional<CommitNumber> state = plain_at(id);
  if (!state) return false;
  // Beyond the longest object, every offset misses alike.
  writes_.add(id, static_cast<std::uint32_t>(std::min(offset, limits::stored_object)), amount);
  plain_at_ = std::min(plain_at_, *state);
  if (writes_.overgrown(id)) settle(id);
  return true;
}

std::optional<CommitNumber> Work::plain_at(ObjectId id) {
  Lock lock = begin_write(id);
  // A claim keeps a digest of its object, so it must know the sum.
  if (!client_.claims_.covering(id).empty()) return std::nullopt;
  if (const auto* known = find_in(client_.current_->plain_at, id)) return *known;
  lock.unlock();

  const CommitNumber state = client_.newest_commit();  // The view's is no older.
  try {
    Work view(client_);
    const std::optional<Object> object = view.find(id);
    if (!object || object->kind != Kind::plain) return std::nullopt;
  } catch (const Unavailable& error) {
    fail({protocol::Cause::unavailable, error.what()});
  } catch (const Error&) {
    return std::nullopt;  // Unless the trouble is the view's own, a locked read will meet it too.
  }
  lock = begin_write(id);
  auto& known = client_.current_->plain_at;
  if (known.size() >= most_remembered) known.clear();
  return known[id] = state;
}

std::vector<ObjectId> Work::added_to(std::span<const Redo> parts) {
  std::vector<ObjectId> ids;
  for (const Redo& part : parts) {
    for (const PageRedo& redo : part.pages()) {
      for_each_id(redo.page, added_to_by(redo), [&](ObjectId id) { ids.push_back(id); });
    }
  }
  return ids;
}

void Work::lose_add(ObjectId id, const char* why) {
  if (Client::Current* current = participant_.current()) current->plain_at.erase(id);
  participant_.footprint().fail(protocol::lost_add(id, why));
  participant_.raise_failure();
}

void Work::check_adds(std::span<const ObjectId> added) {
  for (const ObjectId id : added) {
    if (!client_.claims_.covering(id).empty()) lose_add(id, "has since been claimed");
  }
}

void Work::remember_adds(std::span<const ObjectId> added, const protocol::Reply& reply) {
  Client::Current* current = participant_.current();
  if (current == nullptr) return;
  const auto* committed = std::get_if<protocol::Committed>(&reply);
  for (const ObjectId id : added) {
    if (committed == nullptr) {
      current->plain_at.erase(id);
    } else if (auto* known = find_in(current->plain_at, id)) {
      *known = std::max(*known, committed->commit);
    }
  }
}

}  // namespace strake::client
