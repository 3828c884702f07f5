#include "cli/present_names.hpp"

#include "api/catalogue.hpp"
#include "api/rerun.hpp"
#include "tree/cursor.hpp"

namespace strake::cli {

std::map<Resource, std::string> present_names(const std::shared_ptr<client::Client>& client) {
  std::map<Resource, std::string> names;
  api::run_view(client, [&](const auto& attempt) {
    client::Work& view = attempt->open().work;
    const auto each_item = [&](PageId root, auto take) {
      tree::Cursor cursor({view, root}, {}, std::nullopt);
      while (const tree::Item* item = cursor.next()) take(item->key, item->value);
    };
    names.clear();
    HashMap<std::uint64_t, std::uint64_t> roots;
    each_item(api::roots::index_ids,
              [&](tree::Key id, tree::Value root) { roots[api::number_in(id)] = root; });
    each_item(api::roots::files,
              [&](tree::Key name, tree::Value id) { names[{Resource::Kind::file, id}] = name; });
    each_item(api::roots::indexes, [&](tree::Key name, tree::Value id) {
      names[{Resource::Kind::tree, roots.contains(id) ? roots.at(id) : id}] = name;
    });
  });
  return names;
}

}  // namespace strake::cli
