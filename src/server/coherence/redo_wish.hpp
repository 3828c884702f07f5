#pragma once
#include <algorithm>
#include <optional>

#include "coherence/pending_reply.hpp"
#include "model/limits.hpp"
#include "store/store.hpp"

namespace strake::coherence {

// Chooses the notices of one message that carry their redo. They borrow it from the store, which
// frees none of it while this lives. So this must outlive the message, and its thread must not wait
// for the disk, a client or a commit.
class RedoWish {
 public:
  // None does.
  RedoWish() = default;
  // Those in these neighbourhoods do. `gathering` is null unless the message answers a fetch.
  RedoWish(const Store& store, std::span<const PageId> neighbourhoods, const Gathering* gathering)
      : store_(&store), neighbourhoods_(neighbourhoods), gathering_(gathering) {
    if (!neighbourhoods.empty()) guard_.emplace(store);
  }

  // The redo that the notice of a visible commit is to carry, if any.
  [[nodiscard]] Bytes take(const protocol::Change& change, RedoPlace place) {
    const PageId first = change.page - (change.page % limits::neighbourhood_pages);
    if (place.size == 0 || place.size > room_ ||
        std::ranges::find(neighbourhoods_, first) == neighbourhoods_.end() ||
        (gathering_ != nullptr && !is_of_use_beside(*gathering_, change))) {
      return {};
    }
    const Bytes redo = store_->logged_redo(change.commit, place);
    room_ -= redo.size();
    return redo;
  }

 private:
  struct Guard {
    explicit Guard(const Store& store) : guard(store.guard()) {}
    ReadGuard guard;
  };

  [[nodiscard]] static bool is_of_use_beside(const Gathering& gathering,
                                             const protocol::Change& change) {
    const auto brings_it = [&](const protocol::PageRequest& request) {
      return request.page == change.page &&
             (!request.part || request.objects.contains(change.objects));
    };
    // A copy that is newer than a view is of no use to it.
    return change.commit <= gathering.state.commit() &&
           std::ranges::none_of(gathering.fetch.pages, brings_it);
  }

  const Store* store_ = nullptr;
  std::span<const PageId> neighbourhoods_;
  const Gathering* gathering_ = nullptr;
  std::optional<Guard> guard_;
  std::size_t room_ = 128 * limits::kib;  // Redo delays the pages that the client is waiting for.
};

}  // namespace strake::coherence
