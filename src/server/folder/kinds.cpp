#include "folder/kinds.hpp"

#include <fmt/core.h>

#include "archive/format.hpp"

namespace strake {

std::string page_file_name(std::size_t number) { return fmt::format("pages-{:06}", number); }

bool holds_backup(const Directory& folder) {
  return folder.contains(manifest_name) || folder.contains(page_file_name(0));
}

bool holds_archive(const Directory& folder) {
  return !archived_histories(folder).empty() || !archived_files(folder).empty();
}

bool holds_cluster(const Directory& folder) {
  const auto is_server = [](const std::string& name) {
    return name.starts_with("server-") && name.find('.') == std::string::npos;
  };
  return folder.contains(port_file) && std::ranges::any_of(folder.list(), is_server);
}

}  // namespace strake
