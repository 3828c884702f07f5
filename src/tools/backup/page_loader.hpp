#pragma once
#include "backup/format.hpp"
#include "backup/new_database.hpp"

namespace strake::backup {

// Takes a new database through the states that a backup's pages describe, and makes the revisions
// on the way.
class PageLoader {
 public:
  explicit PageLoader(NewDatabase& database) : database_(database) {}

  // In the order of BackupReader::read_pages(). Throws Corrupt if a revision's record is bad.
  void add(const PageRecord& record);
  // Commits what it has been given.
  void flush();

 private:
  void make_revision(const Page& records);

  NewDatabase& database_;
  std::vector<PageRecord> waiting_;
  std::size_t waiting_bytes_ = 0;
  Page records_;                           // Of the revisions so far.
  std::optional<Snapshot> last_revision_;  // Whose pages the waiting ones replace.
};

}  // namespace strake::backup
