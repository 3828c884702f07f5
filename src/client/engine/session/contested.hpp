#pragma once
#include <map>

#include "protocol/replies.hpp"

namespace strake::client {

// The objects that this client has lately written, and that the server has said are contested. An
// update that read one from the cache would be jumping the queue, and would most likely lose.
class Contested {
 public:
  void note(std::span<const ObjectId> objects, Time now) {
    if (objects.empty()) return;
    if (now >= next_sweep_) {
      std::erase_if(until_, [&](const auto& entry) { return entry.second <= now; });
      next_sweep_ = now + protocol::contested_for;
    }
    for (const ObjectId object : objects) until_[object] = now + protocol::contested_for;
  }

  [[nodiscard]] ObjectSet in(PageId page, Time now) const {
    ObjectSet serials;
    for (auto next = until_.lower_bound(object_id(page, 0));
         next != until_.end() && page_of(next->first) == page; ++next) {
      if (now < next->second) serials.add(serial_of(next->first));
    }
    return serials;
  }

 private:
  std::map<ObjectId, Time> until_;
  Time next_sweep_;
};

}  // namespace strake::client
