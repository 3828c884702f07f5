#pragma once
#include "engine/cache/page_cache.hpp"

namespace strake::client {

// The changed objects that are to be fetched again before they are asked for.
//
// That a page is in use does not show that these objects are, and reads are not recorded. So
// refreshes are on credit, which is earned when a transaction has to fetch one that was forgone.
class Refreshes {
 public:
  // The copy knew some of the objects. Says whether they will be refreshed, as they are if that is
  // `paid` for already.
  bool on_change(const protocol::Change& change, const ObjectSet& known, bool paid);
  // Says whether the request is for something whose refresh was forgone.
  [[nodiscard]] bool on_miss(const protocol::PageRequest& request);
  void cancel(PageId page) { due_.erase(page); }
  // Takes those of one page.
  [[nodiscard]] std::optional<protocol::PageObjects> take();

 private:
  static constexpr unsigned most_credit = 1024;

  HashMap<PageId, ObjectSet> due_;
  HashMap<PageId, ObjectSet> forgone_;
  unsigned credit_ = most_credit / 16;
};

}  // namespace strake::client
