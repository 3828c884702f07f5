#pragma once
#include <string>

#include "base/containers.hpp"
#include "model/branch.hpp"

namespace strake::client {

// Which key of which tree led an update to each internal object, so that errors can speak of keys.
// Every lookup adds to this and few updates fail, so the searching is left to find().
class SoughtKeys {
 public:
  struct Sought {
    PageId root = 0;
    tree::Key key;
    bool exact = false;  // Or else the object concerns other keys, near this one.
  };

  void note(ObjectId bucket, PageId root, tree::Key key) {
    if (notes_.size() == few) notes_.reserve(16 * few);
    const Note note{keys_.size(), static_cast<std::uint32_t>(key.size()), root};
    keys_ += key;
    if (!notes_.try_emplace(bucket, note).second) keys_.resize(note.offset);
  }
  // The key is empty if there was none.
  void note_near(PageId page, PageId root, tree::Key key) {
    note(object_id(page, tree::header_serial), root, key);
  }

  // Nothing if the object is not of those trees. The key lasts until the next note.
  [[nodiscard]] std::optional<Sought> find(ObjectId id) const;

 private:
  static constexpr std::size_t few = 8;

  struct Note {
    std::size_t offset = 0;  // In `keys_`.
    std::uint32_t length = 0;
    PageId root = 0;
  };

  HashMap<ObjectId, Note> notes_;
  std::string keys_;
};

}  // namespace strake::client
