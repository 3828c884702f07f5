#pragma once
#include <map>

#include "lost/salvage_view.hpp"
#include "tree/leaf.hpp"

namespace strake::lost {

struct MendedCatalogue {
  std::vector<std::string> news;        // What users should know of it.
  std::map<PageId, tree::Value> drawn;  // The ids of indexes that do not go by their roots' pages.

  [[nodiscard]] tree::Value index_at(PageId root) const {
    const auto found = drawn.find(root);
    return found != drawn.end() ? found->second : root;
  }
};

using Items = std::vector<std::pair<std::string, tree::Value>>;
[[nodiscard]] Items all_items(client::Work& work, PageId root);

// For a page of tree_file.
[[nodiscard]] bool is_root_of_index(PageId id, const Page& page);

// What a "file" or an "index" is called whose name is lost. A '+' is added while that is taken.
[[nodiscard]] std::string stand_in_name(const char* noun, tree::Value id);

// Makes the catalogue's trees agree again with each other and with what is stored, after the update
// has erased what they lost. A file or index whose name is lost is given one. `filled` are the
// files that had objects a while ago, and `names_lost` is whether an index may have lost its name.
[[nodiscard]] MendedCatalogue mend_catalogue(const SalvageView& salvage_view, client::Work& update,
                                             const std::set<FileId>& filled, bool names_lost);

}  // namespace strake::lost
