#pragma once
#include <vector>

#include "backup/new_database.hpp"

namespace strake::dump {

// Makes redo of small objects that come in the order of their ids, as nearly all of a dump does.
// They need nothing that a transaction would do for them.
class PlainObjects {
 public:
  // Says whether it took the object, which must be new. `first` says that its page has no other.
  [[nodiscard]] bool take(ObjectId id, Bytes bytes, bool first);
  [[nodiscard]] std::size_t bytes() const { return bytes_; }
  void commit_to(backup::NewDatabase& database);

 private:
  void end_part();

  std::vector<Redo> parts_;
  RedoBuilder part_;
  std::size_t bytes_ = 0;
  ObjectId last_{};
  std::size_t page_bytes_ = 0;  // Of the last object's page.
};

}  // namespace strake::dump
