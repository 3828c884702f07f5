#include "lost/catalogue_repairer.hpp"

#include <fmt/format.h>

#include "api/arguments.hpp"
#include "api/catalogue.hpp"
#include "api/index_ids.hpp"
#include "tree/cursor.hpp"

namespace strake::lost {
namespace {

namespace roots = api::roots;
using tree::Value;

class CatalogueRepairer {
 public:
  CatalogueRepairer(const SalvageView& salvage_view, client::Work& update)
      : salvage_view_(salvage_view), update_(update) {}

  void mend_files(const std::set<FileId>& filled) {
    std::set<Value> listed;
    for (const auto& [key, value] : items(roots::file_ids)) listed.insert(api::number_in(key));
    std::set<Value> nameless = listed;
    for (const FileId file : filled) nameless.insert(fmt::underlying(file));
    for (const auto& [name, file] : items(roots::files)) nameless.erase(file);

    for (const Value file : nameless) {
      const bool dropped =
          !listed.contains(file) && !salvage_view_.has_objects_now(static_cast<FileId>(file));
      if (!dropped) give_name(roots::files, "file", file);
    }
    for (const auto& [name, file] : items(roots::files)) {
      if (!listed.contains(file)) assign(roots::file_ids, api::key_of(file), 0);
    }
  }

  void mend_indexes(bool names_lost) {
    auto named = items(roots::indexes);  // From here on, no index comes or goes.
    auto& drawn = result_.drawn;
    for (const auto& [key, root] : items(roots::index_ids)) {
      drawn[static_cast<PageId>(root)] = api::number_in(key);
    }
    std::set<Value> stored;
    salvage_view_.for_each_tree_page([&](PageId root) {
      const Page page = update_.read_page(root);
      if (!is_root_of_index(root, page)) return;
      const auto noted = api::noted_id(page);
      const auto listed = drawn.find(root);
      const Value id = listed != drawn.end() ? listed->second : noted.value_or(root);
      if (noted.has_value() != (listed != drawn.end())) record(id, root);
      stored.insert(id);
    });

    std::erase_if(named, [&](const auto& entry) { return stored.erase(entry.second) > 0; });
    // A tree that has lost its drawn id goes by its page. Its name is certain only if no other
    // fits.
    if (!names_lost && named.size() == 1 && stored.size() == 1) {
      return record(named.front().second, static_cast<PageId>(*stored.begin()));
    }
    for (const auto& [name, id] : named) {
      record(id, editor_.create(update_).root());
      result_.news.push_back(fmt::format("index {}: all keys", api::quoted(name)));
    }
    for (const Value id : stored) give_name(roots::indexes, "index", id);
  }

  [[nodiscard]] const MendedCatalogue& result() const { return result_; }

 private:
  Items items(PageId root) { return all_items(update_, root); }

  void assign(PageId root, tree::Key key, Value value) {
    editor_.assign({update_, root}, key, value);
  }

  void record(Value id, PageId root) {
    api::record_drawn_id(update_, editor_, static_cast<std::uint32_t>(id), root);
    result_.drawn[root] = id;
  }

  void give_name(PageId root, const char* noun, Value id) {
    std::string name = stand_in_name(noun, id);
    while (!editor_.insert({update_, root}, name, id)) name += '+';
    result_.news.push_back(
        fmt::format("{} {}: its name, which becomes {}", noun, id, api::quoted(name)));
  }

  const SalvageView& salvage_view_;
  client::Work& update_;
  tree::Editor editor_{/*beside_others=*/false};
  MendedCatalogue result_;
};

}  // namespace

Items all_items(client::Work& work, PageId root) {
  Items all;
  tree::Cursor cursor({work, root}, {}, std::nullopt);
  while (const tree::Item* item = cursor.next()) all.emplace_back(item->key, item->value);
  return all;
}

bool is_root_of_index(PageId id, const Page& page) {
  const auto branch = page.find(tree::branch_serial);
  return id >= system_pages && branch && tree::Branch(branch->bytes).root();
}

std::string stand_in_name(const char* noun, Value id) {
  return fmt::format("lost {} {}", noun, id);
}

MendedCatalogue mend_catalogue(const SalvageView& salvage_view, client::Work& update,
                               const std::set<FileId>& filled, bool names_lost) {
  CatalogueRepairer repairer(salvage_view, update);
  repairer.mend_files(filled);
  repairer.mend_indexes(names_lost);
  return repairer.result();
}

}  // namespace strake::lost
