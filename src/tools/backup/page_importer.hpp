#pragma once
#include <future>

#include "backup/new_database.hpp"

namespace strake::backup {

// Writes pages that have never been written straight to the page file, and not to the log as well.
// Nothing else may use the database until it has finished.
class PageImporter {
 public:
  explicit PageImporter(NewDatabase& database);

  void add(PageId id, const Page& page);
  void finish();

 private:
  using Batch = std::vector<std::pair<PageId, Page>>;
  void write(const Batch& pages, bool last);

  NewDatabase& database_;
  Batch batch_;
  std::size_t batch_bytes_ = 0;
  std::size_t since_checkpoint_ = 0;
  std::future<void> writing_;  // The batch before. Last, as it uses the rest.
};

}  // namespace strake::backup
