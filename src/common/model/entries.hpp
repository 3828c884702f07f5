#pragma once
#include <optional>
#include <string>
#include <vector>

#include "base/buffer.hpp"

// What the server keeps durably for itself, beside the pages, is a small table of entries. The log,
// checkpoints, archives and backups carry it without looking inside. A key begins with the name of
// whatever owns it, and a slash.
namespace strake {

struct StoredEntry {
  std::string key;
  std::optional<Buffer> value;  // Nothing erases the entry.
};

// Changes to the table, which take effect together and in order. A history numbers them from 1, so
// a reader can tell those that it has had. A copy of the whole table bears the number of the last.
struct EntriesRecord {
  std::uint64_t number = 0;
  std::vector<StoredEntry> entries;
};

}  // namespace strake
