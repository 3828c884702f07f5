#pragma once
#include <string>
#include <vector>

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
    if (notes_.size() == notes_.capacity()) make_room();
    notes_.push_back({bucket, keys_.size(), static_cast<std::uint32_t>(key.size()), root});
    keys_ += key;
  }
  // The key is empty if there was none.
  void note_near(PageId page, PageId root, tree::Key key) {
    note(object_id(page, tree::header_serial), root, key);
  }

  // Nothing if the object is not of those trees. The key lasts until the next note.
  [[nodiscard]] std::optional<Sought> find(ObjectId id) const;

 private:
  struct Note {
    ObjectId id{};
    std::size_t offset = 0;  // In `keys_`.
    std::uint32_t length = 0;
    PageId root = 0;
  };

  // Once there are many notes, this keeps only each object's first.
  void make_room();

  std::vector<Note> notes_;
  std::string keys_;
};

}  // namespace strake::client
