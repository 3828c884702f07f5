#include "runtime/archive_hooks.hpp"

namespace strake::server {

StoreOptions with_log_kept_for_archive(const Folder& /*folder*/, StoreOptions options) {
  return options;
}

void catch_up_archive(const Folder& /*folder*/, Store& /*store*/) {}

std::optional<std::string> await_archive(ArchiveGate& /*gate*/, const Folder& /*folder*/,
                                         std::uint64_t /*revision*/) {
  return std::nullopt;
}

}  // namespace strake::server
