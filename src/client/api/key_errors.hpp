#pragma once
#include <strake/index.hpp>

#include "engine/writing/sought_keys.hpp"
#include "protocol/failure.hpp"

namespace strake::api {

// The server knows nothing of trees, so its failures name their internal objects. This puts the
// user's index and key in their place.
class KeyErrors {
 public:
  void note_name(IndexId index, std::string_view name) { names_.try_emplace(index, name); }
  void note_root(IndexId index, PageId root) { ids_.try_emplace(root, index); }

  [[nodiscard]] protocol::Failure reword(protocol::Failure failure,
                                         const client::SoughtKeys& keys) const;

 private:
  [[nodiscard]] std::string describe(const client::SoughtKeys::Sought& sought) const;

  HashMap<IndexId, std::string> names_;
  HashMap<PageId, IndexId> ids_;
};

}  // namespace strake::api
