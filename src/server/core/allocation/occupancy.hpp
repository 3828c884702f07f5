#pragma once
#include <bitset>
#include <map>
#include <set>

#include "core/allocation/page_listing.hpp"
#include "core/allocation/space_map.hpp"
#include "store/store.hpp"

namespace strake::core {

// Which of the users' pages are empty or have room, so that scans skip the first and new objects
// fill both. It lives in memory only, and asks the store about a page when a start or an erase has
// put it in doubt. Each request asks about a bounded number, and treats the rest as full.
//
// 1. A page is called empty only if it is, from its last commit through the visible state.
// 2. A vacancy is a hint: it comes with new serials, so filling one twice only makes a large page.
// 3. A large file's listing is kept in stretches, and each request brings a few up to date.
class Occupancy {
 public:
  // Unless it `hears_of_commits`, it calls no page empty.
  Occupancy(SpaceMap& space, Store& store, bool hears_of_commits = true);

  // Call before the commit becomes visible.
  void on_commit(const PageRedo& redo);
  // Good for the state that is `visible`, and for earlier ones.
  [[nodiscard]] PageListing listing(FileId file, CommitNumber visible);

  // Up to `count` pages of `file` with room in them or, failing that, as SpaceMap::take_pages. The
  // session has used up what it was given for this file before.
  [[nodiscard]] std::optional<protocol::FreshPages> take_pages(std::uint64_t session,
                                                               std::optional<FileId> file,
                                                               std::uint32_t count);
  // What the session was last given may be unused.
  void on_session_end(std::uint64_t session);

 private:
  using Pages = std::bitset<extent_pages>;

  struct Marks {
    Pages empty;
    Pages occupied;  // Taken to be so, which is always safe.
    Pages roomy;     // May have room.
    Pages held;      // A session is filling them.
  };

  // The stretches of a file that no longer grow, since it has extents beyond them.
  struct Surveys {
    std::vector<std::shared_ptr<const Stretch>> stretches;
    std::set<std::size_t> outdated;  // Those of which more is known by now, or might be.
    std::size_t next = 0;            // They take turns.
  };

  [[nodiscard]] Marks& marks_of(ExtentIndex extent);
  void suspect(PageId page);
  // Nothing if that would take the disk, or if the page is damaged.
  [[nodiscard]] std::optional<std::size_t> gauge(PageId page, std::size_t& budget);
  // Says whether it then knows of each page.
  bool gauge_unknown(ExtentIndex extent, std::size_t& budget);
  // Gives one of a file's stretches, and says whether it knows of each page there.
  [[nodiscard]] std::pair<std::shared_ptr<const Stretch>, bool> survey(FileId file,
                                                                       std::size_t number,
                                                                       CommitNumber visible,
                                                                       std::size_t& budget);
  // Keeps those that the file has grown beyond. Null if there are none.
  Surveys* surveys_of(FileId file);
  void outdate(ExtentIndex extent);
  [[nodiscard]] std::vector<protocol::Vacancy> find_vacancies(FileId file, std::uint32_t count);

  SpaceMap& space_;
  Store& store_;
  const bool hears_of_commits_;
  std::vector<Marks> marks_;                        // By extent.
  std::set<std::pair<FileId, ExtentIndex>> roomy_;  // Those with any such page.
  HashMap<FileId, Surveys> surveys_;
  std::map<std::pair<std::uint64_t, FileId>, std::vector<PageId>> held_;  // By session.
};

}  // namespace strake::core
