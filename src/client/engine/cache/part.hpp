#pragma once
#include <bitset>

#include "model/page.hpp"

namespace strake::client {

// The serials of a page that have been read, and by mistake a few others.
class UsedSerials {
 public:
  void add(Serial serial) { bits_[serial % bits_.size()] = true; }
  void add(const UsedSerials& others) { bits_ |= others.bits_; }
  void add(const ObjectSet& serials) {
    if (count_of(serials) >= bits_.size()) {
      bits_.set();
    } else {
      for_each_id(0, serials, [&](ObjectId id) { add(serial_of(id)); });
    }
  }
  void remove(Serial serial) { bits_[serial % bits_.size()] = false; }
  [[nodiscard]] bool empty() const { return bits_.none(); }
  // Whether it has so many that it says little of which.
  [[nodiscard]] bool is_crowded() const { return 4 * bits_.count() > 3 * bits_.size(); }
  [[nodiscard]] bool may_contain(Serial serial) const { return bits_[serial % bits_.size()]; }
  [[nodiscard]] bool may_contain(const UsedSerials& others) const {
    return (others.bits_ & ~bits_).none();
  }

 private:
  std::bitset<256> bits_;
};

// All or some of a page, in one state. Of a serial outside `known` it says nothing, even if the
// image has such an object (N9). A remnant is always all of its page.
struct Part {
  Page image;
  ObjectSet known;
  std::uint32_t page_size = 0;  // Of the whole page, roughly.
  // Of a transaction's own part: the program may point into the image.
  mutable bool lent = false;
  // A transaction marks its own part, and adds that to the cache's copy when it lets go of it.
  mutable UsedSerials used;

  [[nodiscard]] static Part whole(Page page) {
    const auto size = static_cast<std::uint32_t>(page.size());
    return {std::move(page), ObjectSet::all(), size};
  }

  [[nodiscard]] bool has(Serial serial) const { return known.contains(serial); }
  // Whether reading the object would not throw Corrupt, either.
  [[nodiscard]] bool has_sound(Serial serial) const {
    return has(serial) && (image.whole() || !image.is_lost(serial));
  }
  [[nodiscard]] bool is_all_sound() const { return known.is_all() && image.whole(); }
  // Whether it has had the whole page, of which some may since have changed.
  [[nodiscard]] bool was_whole() const { return has(std::numeric_limits<Serial>::max()); }

  // Takes what `content` has in `covers`, in place of its own.
  void add(const Page& content, const ObjectSet& covers) {
    if (covers.empty()) return;
    const ObjectSet kept = known.without(covers);
    if (kept.empty()) {
      image = content;
    } else {
      image.join(kept, content, covers);
    }
    known.add(covers);
  }

  // Takes whatever it lacks of `serials` from another image of the same state.
  void complete_from(const Page& other, const ObjectSet& serials) {
    if (!known.contains(serials)) add(other, serials.without(known));
  }
};

}  // namespace strake::client
