#include "bench/library/cold.hpp"

#include <strake/strake.hpp>

#include "bench/work/parallel.hpp"
#include "bench/work/workload.hpp"

namespace strake::bench {
namespace {

constexpr std::size_t cold_objects_per_page = 40;
constexpr std::size_t cold_pages_per_file = 2000;  // As in a block of the standard model.
constexpr std::size_t cold_objects_per_file = cold_objects_per_page * cold_pages_per_file;

// Ids that are reserved and never used take the rest of the page's room, and nothing on disk.
void fill_cold_page(Transaction& transaction, FileId file) {
  constexpr std::size_t fresh_page_bytes = 7368;
  constexpr std::size_t slot_bytes = 8;
  constexpr std::size_t largest_filler = 2000 + slot_bytes;
  for (std::size_t i = 0; i < cold_objects_per_page; ++i) transaction.create(file, Bytes{});
  for (std::size_t left = fresh_page_bytes - cold_objects_per_page * slot_bytes; left > 0;) {
    const std::size_t filler = std::min(left, largest_filler);
    transaction.reserve(file, filler - slot_bytes);
    left -= filler;
  }
}

// Says whether the file was missing. One transaction makes it, so a load can be stopped and
// resumed.
bool load_cold_file(Database& database, const std::string& name) {
  if (database.view([&](View& view) { return view.file(name); })) return false;
  database.update([&](Transaction& transaction) {
    const FileId file = transaction.create_file(name);
    for (std::size_t i = 0; i < cold_pages_per_file; ++i) fill_cold_page(transaction, file);
  });
  return true;
}

}  // namespace

std::uint64_t load_cold(const std::string& url, std::uint64_t objects, std::size_t connections) {
  Dealer files((objects + cold_objects_per_file - 1) / cold_objects_per_file);
  std::atomic<std::uint64_t> added = 0;
  in_parallel(connections, [&](std::size_t) {
    Database own = Database::connect(url, {.cache_bytes = client_cache_bytes});
    while (const auto number = files.next()) {
      if (load_cold_file(own, "cold/" + std::to_string(*number))) added += cold_objects_per_file;
    }
  });
  return added;
}

}  // namespace strake::bench
