#pragma once
#include "store/revisions/kept_images.hpp"

namespace strake::storage {

class JournalWriter;

// The revisions' part of a checkpoint. One thread at a time.
class RevisionJournal {
 public:
  RevisionJournal(RevisionTable& table, KeptImages& images) : table_(table), images_(images) {}

  void load(SavedRevisions saved);
  void load(const std::vector<KeptRow>& rows);
  // Once all is loaded, for each page. Gives the images that revisions keep of it.
  [[nodiscard]] KeptImages::Versions settle(PageId id, CommitNumber base);
  [[nodiscard]] PageSet kept_pages() const { return images_.pages(); }

  // Must follow the page table's rows, since a base that those lack has been kept by then.
  void add_to(JournalWriter& journal, bool whole);
  // What was last added is durable.
  void confirm();

 private:
  RevisionTable& table_;
  KeptImages& images_;
  PageSet unsaved_;
  CommitNumber added_through_ = 0;
  CommitNumber saved_through_ = 0;
};

}  // namespace strake::storage
