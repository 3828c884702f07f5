#include "store/revisions/revision_journal.hpp"

#include "store/state/journal.hpp"

namespace strake::storage {
namespace {

constexpr std::size_t kept_rows_per_entry = 4096;

}  // namespace

void RevisionJournal::load(SavedRevisions saved) {
  saved_through_ = saved.through;
  table_.restore(std::move(saved));
}

void RevisionJournal::load(const std::vector<KeptRow>& rows) {
  for (const KeptRow& row : rows) images_.restore(row);
}

KeptImages::Versions RevisionJournal::settle(PageId id, CommitNumber base) {
  KeptImages::Versions kept = images_.settle(id, base);
  KeptImages::Stored former;
  for (const KeptImages::Stored& version : kept) {
    table_.note_change(id, former.commit, version.commit, former.location.size());
    former = version;
  }
  table_.note_change(id, former.commit, base, former.location.size());
  return kept;
}

void RevisionJournal::add_to(JournalWriter& journal, bool whole) {
  unsaved_.add(images_.take_changed());
  for (PageSet pages = whole ? images_.pages() : unsaved_; !pages.empty();) {
    std::vector<KeptRow> rows;
    for (const PageId id : pages.take(kept_rows_per_entry)) rows.push_back(images_.row(id));
    journal.add(std::move(rows));
  }
  SavedRevisions saved = table_.save();
  added_through_ = saved.through;
  if (saved.through != (whole ? 0 : saved_through_)) journal.add(std::move(saved));
}

void RevisionJournal::confirm() {
  unsaved_ = {};
  saved_through_ = added_through_;
}

}  // namespace strake::storage
