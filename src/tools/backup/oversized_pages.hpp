#pragma once
#include <map>

#include "backup/new_database.hpp"

namespace strake::backup {

// Replays an archive's commits, even those that take a page past what can be stored. Release 0.2
// let a damaged page fill again, and a restore has both what was lost and what came since. Such a
// page is held in memory, since later commits may erase enough of it.
class OversizedPages {
 public:
  explicit OversizedPages(NewDatabase& database) : database_(database) {}

  // `number` is the commit's in the archive. Throws as NewDatabase::commit() does.
  void commit(CommitNumber number, std::span<const Redo> parts);
  // Stores the pages that are held. One that still does not fit goes without some of the objects
  // that have not changed since it last did.
  void store_all();
  // Names those objects, and the restore that has them.
  [[nodiscard]] const std::optional<std::string>& shortfall() const { return shortfall_; }

 private:
  struct Held {
    void add(const PageRedo& redo);
    void fold();
    // Whether all that has changed would still fit after that much more.
    [[nodiscard]] bool has_room_for(std::size_t growth);

    CommitNumber last_fitted = 0;
    Page page;
    ObjectSet changed;              // Since it last fitted.
    std::size_t changed_bytes = 0;  // The most that those objects take.
    std::vector<Buffer> unfolded;   // Applying each at once would copy the page each time.
    std::size_t unfolded_bytes = 0;
  };

  void store_those_without_room(std::span<const Redo> parts);
  void hold_what_would_not_fit(CommitNumber number, std::span<const Redo> parts);
  void commit_around_held(std::span<const Redo> parts);
  void store(PageId id, Held& held);

  NewDatabase& database_;
  std::map<PageId, Held> held_;
  std::optional<std::string> shortfall_;
};

}  // namespace strake::backup
