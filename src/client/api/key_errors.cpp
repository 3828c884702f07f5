#include "api/key_errors.hpp"

#include <fmt/format.h>

#include "api/arguments.hpp"
#include "api/catalogue.hpp"

namespace strake::api {

protocol::Failure KeyErrors::reword(protocol::Failure failure,
                                    const client::SoughtKeys& keys) const {
  const auto sought = keys.find(failure.object);
  if (!sought) return failure;
  const std::string internal = fmt::format("object {}", fmt::underlying(failure.object));
  // A rival's label comes earlier, and may hold any text.
  if (const std::size_t at = failure.message.rfind(internal); at != std::string::npos) {
    failure.message.replace(at, internal.size(), describe(*sought));
  }
  if (failure.message.ends_with(protocol::advice_to_claim)) {  // Keys cannot be claimed.
    failure.message.resize(failure.message.size() - protocol::advice_to_claim.size());
  }
  failure.object = {};
  return failure;
}

std::string KeyErrors::describe(const client::SoughtKeys::Sought& sought) const {
  const auto keys = [&](const char* noun) {
    if (sought.exact) return fmt::format("the {} {}", noun, quoted(sought.key));
    if (sought.key.empty()) return fmt::format("a range of {}s", noun);
    return fmt::format("a range of {}s near {}", noun, quoted(sought.key));
  };
  switch (sought.root) {
    case roots::names: return keys("name");
    case roots::files: return keys("file name");
    case roots::indexes: return keys("index name");
    case roots::file_ids: return "the list of files";
    case roots::uploads: return "the list of uploads";
    case roots::index_ids: return "the list of indexes";
    default: break;
  }
  const IndexId* known = find_in(ids_, sought.root);
  const IndexId index = known != nullptr ? *known : IndexId{sought.root};
  const std::string* name = find_in(names_, index);
  return fmt::format("{} of index {}", keys("key"),
                     name != nullptr ? quoted(*name) : fmt::to_string(fmt::underlying(index)));
}

}  // namespace strake::api
