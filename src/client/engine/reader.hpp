#pragma once
#include <optional>
#include <vector>

#include "engine/participant.hpp"
#include "engine/read_ahead.hpp"
#include "engine/serial_orders.hpp"

namespace strake::client {

// The reading half of a transaction: committed objects, all from one state. A view reads them at
// its snapshot, and an update under locks. Used by one thread at a time.
class Reader {
 public:
  Reader(Client& client, Participant& participant, SerialOrders& orders);

  [[nodiscard]] std::optional<Object> find(ObjectId id) {
    // A page that a view has seen stays right for it, so this takes no mutex.
    if (viewed_ == nullptr || viewed_id_ != page_of(id)) return find_slowly(id, false);
    return find_in_page(*viewed_, serial_of(id));
  }
  [[nodiscard]] std::optional<Object> find_for_update(ObjectId id) { return find_slowly(id, true); }
  // In an update, takes no lock and may give an old version.
  [[nodiscard]] std::optional<Object> peek(ObjectId id);
  // Says whether any of the objects may be a stub. Their pages are likely to hold `page_bytes`.
  bool prefetch(std::span<const ObjectId> ids, std::size_t page_bytes);
  // Whole pages, in one round trip. It keeps nothing of them.
  [[nodiscard]] std::vector<Page> read_pages(std::span<const PageId> pages, bool bulk,
                                             std::size_t page_bytes);
  // Only a transaction that also writes an object which this one has locked can change these pages.
  void cover(std::span<const PageId> pages);
  void release();
  // The page that a scan is at, under its file's lock. Reading from it needs no request.
  void scanning(PageId id, const Page& page) { scanned_ = {id, page}; }

  // For the writing half: the object as the transaction has locked it.
  [[nodiscard]] std::optional<Object> locked(ObjectId id) const;
  [[nodiscard]] bool has_locked(ObjectId id);
  // Needs the mutex.
  [[nodiscard]] std::size_t known_size(PageId page);

 private:
  using Lock = Client::Lock;

  struct FetchOptions {
    std::size_t page_bytes = limits::page;  // What each page is likely to hold.
    bool bulk = false;
    bool for_update = false;
    bool prefetch = false;
  };
  struct Wanted {
    PageId page = 0;
    ObjectSet objects;
  };

  [[nodiscard]] std::optional<Object> find_in_page(const Page& page, Serial serial) {
    if (!page.whole()) [[unlikely]]
      return page.find(serial);
    ++index_;
    if (index_ >= page.count() || page.serial(index_) != serial) {
      index_ = page.lower_bound(serial);
      if (index_ == page.count() || page.serial(index_) != serial) return std::nullopt;
    }
    return page[index_];
  }

  [[nodiscard]] std::optional<Object> find_slowly(ObjectId id, bool for_update);
  // The image that the transaction last took of the page.
  [[nodiscard]] const Page* image_of(PageId page) const;
  [[nodiscard]] const Page* view_page(PageId page, Serial wanted = 0);
  [[nodiscard]] std::optional<Page> whole_page(PageId page);
  // Whether the hold's image is the retained one, or can be made so.
  [[nodiscard]] bool retain(PageId page, Footprint::Hold& hold);
  [[nodiscard]] std::optional<Object> read_retained(ObjectId id, Footprint::Hold& hold);
  void note_read(PageId page, Footprint::Hold& hold, ObjectSet::Range range);
  void replace_image(Footprint::Hold& hold, const Page& image);
  // The pages, or nothing if the transaction was overruled meanwhile.
  [[nodiscard]] std::optional<std::vector<Page>> fetch(Lock& lock, std::span<const Wanted> wanted,
                                                       const FetchOptions& options);
  // Asks for as many of `wanted` at once as the session has room for, and says how many. It adds
  // the calls, answered, to `calls`.
  [[nodiscard]] std::size_t fetch_round(Lock& lock, std::span<const Wanted> wanted,
                                        const FetchOptions& options, bool locking,
                                        std::vector<std::shared_ptr<Call>>& calls);
  void fetch_object(Lock& lock, ObjectId id, bool for_update);
  // Adds the page as often as it takes for each entry to fit in a request.
  static void add_wanted(std::vector<Wanted>& wanted, PageId page, const ObjectSet& objects);
  void add_neighbours(SmallVector<Wanted, 1>& wanted);
  void fetch_and_keep(Lock& lock, std::span<const Wanted> wanted, FetchOptions options);
  // Starts bringing the objects into the processor's cache. Says whether any may be a stub.
  bool warm_objects(std::span<const ObjectId> ids);
  [[nodiscard]] bool would_flush_cache() const;

  Client& client_;
  Participant& participant_;
  SerialOrders& orders_;
  Footprint& footprint_;
  const bool is_view_;
  std::vector<Page> retired_;  // Images that bytes have been lent from.
  std::size_t fetched_bytes_ = 0;
  std::size_t last_page_bytes_ = 0;  // Of the last page fetched. Its successors may be like it.
  ReadAhead read_ahead_;

  PageId viewed_id_ = 0;
  const Page* viewed_ = nullptr;
  std::size_t index_ = 0;  // Of the last object found. The next is often its neighbour.
  std::optional<std::pair<PageId, Page>> scanned_;
};

}  // namespace strake::client
