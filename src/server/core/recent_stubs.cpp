#include "core/recent_stubs.hpp"

namespace strake::core {

void RecentStubs::note(const PageRedo& redo, CommitNumber commit) {
  if (!redo.stubs) return;
  for_each_id(redo.page, stubs_put_by(redo), [&](ObjectId id) { newer_[id] = commit; });
  if (newer_.size() < generation) return;
  older_ = std::exchange(newer_, {});
  forgotten_ = std::exchange(older_through_, commit);
}

std::optional<ObjectId> RecentStubs::obstacle(const PageRedo& redo, CommitNumber small_at) const {
  if (!redo.adds) return std::nullopt;
  std::optional<ObjectId> found;
  for_each_id(redo.page, added_to_by(redo), [&](ObjectId id) {
    const CommitNumber* put = find_in(newer_, id);
    if (put == nullptr) put = find_in(older_, id);
    if ((put != nullptr ? *put : forgotten_) > small_at) found = id;
  });
  return found;
}

}  // namespace strake::core
