#pragma once
#include <optional>
#include <vector>

#include "engine/prefetch/fetch_plan.hpp"
#include "engine/prefetch/holdings.hpp"
#include "engine/prefetch/outgrown_parts.hpp"
#include "engine/prefetch/reservation.hpp"
#include "engine/prefetch/siblings.hpp"
#include "engine/reading/participant.hpp"
#include "engine/reading/serial_orders.hpp"
#include "engine/reading/sighting.hpp"

namespace strake::client {

// The reading half of a transaction: committed objects, all from one state. A view reads them at
// its snapshot, and an update under locks. Used by one thread at a time.
class Reader {
 public:
  Reader(Client& client, Participant& participant, SerialOrders& orders);

  [[nodiscard]] std::optional<Object> find(ObjectId id) {
    // A page that a view has seen stays right for it, so this takes no mutex.
    if (viewed_ == nullptr || viewed_id_ != page_of(id) || !viewed_->has(serial_of(id))) {
      return find_slowly(id, false);
    }
    viewed_->used.add(serial_of(id));
    return find_in_page(viewed_->image, serial_of(id));
  }
  [[nodiscard]] std::optional<Object> find_for_update(ObjectId id) { return find_slowly(id, true); }
  // Likewise, for a caller that has the mutex.
  [[nodiscard]] std::optional<Object> find(Client::Lock& lock, ObjectId id, bool for_update = false)
      STRAKE_REQUIRES(client_mutex);
  // In an update, takes no lock and may give an old version. With `anew`, that is no older than
  // anything that the update has read.
  [[nodiscard]] std::optional<Object> peek(ObjectId id, bool anew = false);
  // Says whether any of the objects may be a stub. Their pages are likely to hold `page_bytes`.
  bool prefetch(std::span<const ObjectId> ids, std::size_t page_bytes);
  // Starts bringing what it has of a page into the processor's cache, for many reads in no order.
  void warm(PageId page) const;
  // Locks what it names, and brings that up to date.
  void refresh(Client::Lock& lock, const Reservation& reservation) STRAKE_REQUIRES(client_mutex);
  // Fetches the objects and what they refer to, without locks.
  void follow(std::span<const ObjectId> ids, std::uint32_t depth, std::size_t bytes);
  [[nodiscard]] Wishes& wishes() { return wishes_; }
  // Whether a tree's node changes too often to be cached, and the transaction has none of it.
  [[nodiscard]] bool is_busy(PageId node);
  // These two have the server descend. The first takes each key's bucket, its leaf's header, and
  // the donor's bucket. An update locks them, or with `apart` perhaps the key in place of the
  // header. It gives nothing if the update was overruled meanwhile.
  [[nodiscard]] std::vector<Sighting> sight(PageId root, std::span<const tree::Key> keys,
                                            bool apart);
  [[nodiscard]] std::optional<protocol::Excerpt> excerpt(PageId from, tree::Key key,
                                                         bool descending);
  [[nodiscard]] std::size_t fetched_bytes() const { return fetched_bytes_; }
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
  [[nodiscard]] std::size_t known_size(PageId page);
  // For pages that have been streamed.
  void keep_if_room(std::span<const protocol::PageReply> pages) STRAKE_REQUIRES(client_mutex);

 private:
  using Lock = Client::Lock;

  struct FetchOptions {
    std::size_t page_bytes = limits::page;  // What each page is likely to hold.
    bool bulk = false;
    bool for_update = false;
    bool prefetch = false;
    bool keep = false;  // The transaction is to keep the parts.
    std::uint32_t follow_bytes = 0;
    Miss miss = Miss::first;
    bool glance = false;
    std::vector<ObjectId> siblings;
    std::vector<protocol::PageRequest> gaps;
    bool chunks = false;
    std::vector<protocol::Seek> seeks;
  };
  struct Fetched {
    std::vector<Part> parts;
    std::vector<protocol::PageReply> reached;
  };
  using Requests = std::span<const protocol::PageRequest>;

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
  // A part from which an update may read the object, which it thereby locks. Null if there is none.
  [[nodiscard]] const Part* hold_object(ObjectId id) STRAKE_REQUIRES(client_mutex);
  // What an update last took of the page. Only its own thread changes that, so it needs no mutex.
  [[nodiscard]] const Part* held_part(PageId page) const;
  // What the transaction last took of the page.
  [[nodiscard]] const Part* part_of(PageId page) const;
  [[nodiscard]] std::optional<Page> whole_page(PageId page) STRAKE_REQUIRES(client_mutex);
  // Adds what the cache has of the page to what the view has seen of it, and gives that.
  const Part* view_cached(PageId page, Time now) STRAKE_REQUIRES(client_mutex);
  // A part that speaks for the object, from what the view has seen or else from the cache.
  [[nodiscard]] const Part* view_part_with(ObjectId id) STRAKE_REQUIRES(client_mutex);
  void view_glanced(PageId page);
  // Adds to what the view has seen.
  const Part& view(PageId page, Part part);
  // Says whether the hold's part is the cache's, which it makes it if it may.
  [[nodiscard]] bool hold_cached(PageId page, Footprint::Hold& hold, Time now)
      STRAKE_REQUIRES(client_mutex);
  void note_read(PageId page, Footprint::Hold& hold, ObjectSet::Range range)
      STRAKE_REQUIRES(client_mutex);
  void note_use(PageId page, PageCache::Copy& copy, bool first) STRAKE_REQUIRES(client_mutex);
  // Call before the transaction takes a page that it had to fetch.
  void note_fetched_use(const protocol::PageRequest& request, bool late)
      STRAKE_REQUIRES(client_mutex);
  // The program asks for these objects, as in CachePolicy::on_want().
  bool note_want(std::span<const ObjectId> run, bool alone = true) STRAKE_REQUIRES(client_mutex);
  [[nodiscard]] CachePolicy& upkeep() STRAKE_REQUIRES(client_mutex) {
    return client_.current_->session.upkeep();
  }
  // Call when the cache has served a read or a prefetch.
  void credit_guess();
  // Replaces a part, but keeps what the new one lacks of `kept`, and the bytes that were lent.
  void replace(PageId page, std::optional<Part>& part, Part newer, const ObjectSet& kept);
  void warm_copies(std::span<const ObjectId> ids) STRAKE_REQUIRES(client_mutex);
  [[nodiscard]] std::vector<ObjectId> lacking(std::span<const ObjectId> ids)
      STRAKE_REQUIRES(client_mutex);
  // Adds those of `run`, which are on one page, that an update could not read without a fetch.
  void add_lacking_of_hold(std::span<const ObjectId> run, Time now, std::vector<ObjectId>& lacking)
      STRAKE_REQUIRES(client_mutex);
  [[nodiscard]] bool warm_objects(std::span<const ObjectId> ids);

  // The pages, or nothing if the transaction was overruled meanwhile.
  [[nodiscard]] std::optional<Fetched> fetch(Lock& lock, Requests wanted,
                                             const FetchOptions& options)
      STRAKE_REQUIRES(client_mutex);
  // Asks for as many of `wanted` at once as the session has room for, and says how many. It adds
  // the calls, answered, to `calls`.
  [[nodiscard]] std::size_t fetch_round(Lock& lock, Requests wanted, const FetchOptions& options,
                                        Calls& calls) STRAKE_REQUIRES(client_mutex);
  // The request for the first few of `rest`, which it takes.
  [[nodiscard]] protocol::Fetch take_request(Requests& rest, const FetchOptions& options) const;
  // Takes the two pages that came for one key.
  [[nodiscard]] Sighting take_sighting(PageId root, tree::Key key,
                                       std::span<protocol::PageReply, 2> pages, bool apart);
  // Records an update's locks, and what came under them.
  void hold_fetched(const protocol::PageRequest& request, const Part& part, bool keep);
  [[nodiscard]] std::uint32_t most_reach_bytes() const STRAKE_REQUIRES(client_mutex);
  [[nodiscard]] std::vector<protocol::Seek> seeks() const STRAKE_REQUIRES(client_mutex);
  // Keeps what came for chunks, leads or seeks, whether or not the cache has. Says how much it was.
  std::size_t take_reached(std::span<protocol::PageReply> reached) STRAKE_REQUIRES(client_mutex);
  // With no pages, it only makes an exchange.
  void prefetch_pages(Lock& lock, std::vector<protocol::PageObjects> pages, std::size_t page_bytes)
      STRAKE_REQUIRES(client_mutex);
  void fetch_object(Lock& lock, ObjectId id, bool for_update) STRAKE_REQUIRES(client_mutex);
  // The rest of any outgrown part comes along.
  void fetch_and_keep(Lock& lock, Requests wanted, FetchOptions options)
      STRAKE_REQUIRES(client_mutex);
  void fetch_and_keep_only(Lock& lock, Requests wanted, FetchOptions options)
      STRAKE_REQUIRES(client_mutex);
  [[nodiscard]] bool would_flush_cache() const STRAKE_REQUIRES(client_mutex);

  Client& client_;
  Participant& participant_;
  SerialOrders& orders_;
  Footprint& footprint_;
  const bool is_view_;
  SmallVector<Page, 4> retired_;  // Images that bytes have been lent from.
  std::size_t fetched_bytes_ = 0;
  std::size_t fetched_by_last_miss_ = 0;
  std::size_t last_page_bytes_ = 0;  // Of the last page fetched. Its successors may be like it.
  FetchPlan plan_;
  Siblings siblings_;
  OutgrownParts outgrown_;
  // What was last followed for a view and not cached, by page. Each part waits here until used.
  std::vector<protocol::PageReply> glanced_;
  Miss glanced_from_ = Miss::first;
  std::optional<Miss> guess_used_;  // By the present call.

  PageId viewed_id_ = 0;
  const Part* viewed_ = nullptr;
  std::size_t index_ = 0;  // Of the last object found. The next is often its neighbour.
  std::optional<std::pair<PageId, Page>> scanned_;
  // The last page of the last bulk read, where a stream's next read begins.
  std::optional<std::pair<PageId, Page>> streamed_;
  Wishes wishes_;
};

}  // namespace strake::client
