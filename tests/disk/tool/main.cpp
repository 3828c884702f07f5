// strake-cache-tool URL FOLDER ROUNDS [rewrite]: checks the model with a cache on disk, and prints
// the bytes received and the disk's failures after each round.
#include <iostream>

#include "disk/model.hpp"

int main(int count, char** arguments) try {
  namespace model = strake::test::model;
  const std::vector<std::string> words(arguments, arguments + count);
  auto db = strake::Database::connect(
      words.at(1),
      {.cache_bytes = 1 << 20, .cache_folder = words.at(2), .cache_folder_bytes = 16 << 20});
  for (auto left = std::stoull(words.at(3)); left > 0; --left) {
    const std::uint64_t edition = model::check(db);
    if (words.size() > 4) model::rewrite(db, edition + 1);
    const strake::Counters counters = db.counters();
    std::cout << counters.bytes_received << ' ' << counters.disk_failures << '\n' << std::flush;
  }
  return 0;
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
