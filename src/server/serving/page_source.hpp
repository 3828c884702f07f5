#pragma once
#include <forward_list>

#include <boost/container/static_vector.hpp>

#include "core/rights/access.hpp"
#include "model/limits.hpp"
#include "serving/disk_access.hpp"
#include "store/page_reader.hpp"

namespace strake::serving {

// The pages of one state, for one reply. Every byte of a page that a fetch sends comes from here.
// The views that it gives stay valid for as long as it lives.
class PageSource {
 public:
  // Each image may have to be built, and is kept until the reply is made.
  static constexpr std::size_t most_image_bytes = 2 * limits::upkeep_per_fetch * limits::page;

  // With no `disk`, it may not wait, and must be short-lived. With no `room`, it has only what
  // every reply is afforded. `rights` is null unless the account is limited.
  PageSource(Store& store, const core::Rights* rights, const Snapshot& state, bool bulk,
             DiskAccess* disk, ImageRoom* room = nullptr)
      : store_(store), rights_(rights), state_(state), bulk_(bulk), disk_(disk), room_(room) {
    if (disk == nullptr) reader_.emplace(store, state, bulk);
  }
  PageSource(const PageSource&) = delete;
  PageSource& operator=(const PageSource&) = delete;
  ~PageSource() { std::ignore = reserve(0); }

  [[nodiscard]] bool may_wait() const { return disk_ != nullptr; }
  // Only if it may wait: whether there is time and room to do so for what the fetch does not name.
  [[nodiscard]] bool affords_extras() {
    return kept_bytes_ <= always_afforded || (has_room() && disk_->has_time_for_extras());
  }
  // Whether it may keep another image, for all that other replies keep.
  [[nodiscard]] bool has_room() { return reserve(kept_bytes_); }

  // Call before find() for several pages, so that their memory misses overlap.
  template <class Items, class PageOf>
  void warm(const Items& items, PageOf page_of_item) const {
    constexpr std::size_t most = 128;
    boost::container::static_vector<PageId, most> pages;
    for (auto item = items.begin(); item != items.end() && pages.size() < most; ++item) {
      const PageId page = page_of_item(*item);
      if (pages.empty() || pages.back() != page) pages.push_back(page);
    }
    store_.warm({pages.data(), pages.size()});
  }
  // Likewise for objects, as far as their bytes.
  void warm(std::span<const ObjectId> ids) const {
    if (reader_) reader_->warm(ids);
  }
  [[nodiscard]] bool forbids(PageId page) const { return !core::may_read(rights_, page); }
  // What is sent in place of such a page: a remnant that throws Denied, and that no cache keeps.
  // Only one that the client is waiting for need be `explained`.
  [[nodiscard]] Page denial_of(PageId page, bool explained) const;

  // Nothing if it is only on the disk. A forbidden page looks as if all of it were lost to damage.
  [[nodiscard]] std::optional<PageView> find(PageId page);
  // The size of the pages that it has given. Any of them may have had to be built.
  [[nodiscard]] std::size_t kept_bytes() const { return kept_bytes_; }
  // The first few, which may be read together.
  [[nodiscard]] std::span<const PageId> first_batch(std::span<const PageId> pages);
  // Only if it may wait, and only pages that find() lacked. Throws an Error if one cannot be read.
  [[nodiscard]] std::vector<PageView> read(std::span<const PageId> pages);

  // These two need no page, and are not for a forbidden one. What they say holds only if
  // require_unexpired() passes afterwards.
  [[nodiscard]] CommitNumber version(PageId page) const { return store_.version(page, state_); }
  [[nodiscard]] ObjectSet changed_since(PageId page, CommitNumber since) const;
  // Throws SnapshotExpired.
  void require_unexpired() const;

 private:
  // As much as a fetch may name. So wide hints cannot keep a seek or a chain from its pages.
  static constexpr std::size_t always_afforded = limits::pages_per_fetch * limits::page;

  // Makes that its share of the room, and says whether it fits.
  [[nodiscard]] bool reserve(std::size_t bytes) {
    return (bytes <= always_afforded && taken_ == 0) || change_share(bytes);
  }
  [[nodiscard]] bool change_share(std::size_t bytes);
  [[nodiscard]] PageView keep(Page image);

  Store& store_;
  const core::Rights* const rights_;
  const Snapshot& state_;
  const bool bulk_;
  DiskAccess* const disk_;
  ImageRoom* const room_;
  std::size_t taken_ = 0;  // Of that.
  // One that may wait keeps images of its own instead, since a reader holds back the store's
  // memory.
  std::optional<PageReader> reader_;
  std::forward_list<Page> kept_;
  std::size_t kept_bytes_ = 0;
};

}  // namespace strake::serving
