#pragma once
#include <string>

#include "base/containers.hpp"
#include "model/address.hpp"

namespace strake::client {

// Which key of which tree led an update to each internal object, so that errors can speak of keys.
class SoughtKeys {
 public:
  struct Sought {
    PageId root = 0;
    std::string key;
    bool exact = false;  // Or else the object concerns other keys, near this one.
  };

  void note(ObjectId bucket, PageId root, std::string_view key) {
    if (!buckets_.contains(bucket)) buckets_.emplace(bucket, Sought{root, std::string(key), true});
    note_near(page_of(bucket), root, key);
  }
  // The key is empty if there was none.
  void note_near(PageId page, PageId root, std::string_view key) {
    if (!pages_.contains(page)) pages_.emplace(page, Sought{root, std::string(key)});
  }

  // Null if the object is not on a page of those trees.
  [[nodiscard]] const Sought* find(ObjectId id) const {
    const Sought* exact = find_in(buckets_, id);
    return exact != nullptr ? exact : find_in(pages_, page_of(id));
  }

 private:
  HashMap<ObjectId, Sought> buckets_;
  HashMap<PageId, Sought> pages_;
};

}  // namespace strake::client
