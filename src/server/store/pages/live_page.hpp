#pragma once
#include <atomic>
#include <memory>
#include <vector>

#include "store/page_view.hpp"

namespace strake::storage {

// The recent versions of one page, ready to read: an image, and a list of the objects that commits
// have edited since. An edit points into the log's memory, unless it is the result of a patch.
// Unfolded changes that the image has leave *stamps*, which say only when each object last changed.
//
// One writer at a time appends to the list, and any number of readers need no lock. Nothing else
// that they see ever changes: the writer makes a successor instead, and retires this one.
class LivePage {
 public:
  struct Free {
    void operator()(LivePage* page) const;
  };
  using Owned = std::unique_ptr<LivePage, Free>;

  // Readers search the list from its end. So at this length it gets a later image.
  static constexpr std::size_t long_list = 64;

  // `image` is whole, and is the version that `commit` made. The page's redo up to `folded` is
  // gone.
  [[nodiscard]] static Owned make(PageId id, CommitNumber commit, Page image, CommitNumber folded,
                                  std::size_t room);

  [[nodiscard]] PageId id() const { return id_; }
  [[nodiscard]] CommitNumber image_commit() const { return image_commit_; }
  [[nodiscard]] CommitNumber folded() const { return folded_; }
  // `as_of` is a state that has been indexed. Nothing if it is older than the image.
  [[nodiscard]] std::optional<PageView> view(CommitNumber as_of) const {
    if (as_of < image_commit_) return std::nullopt;
    const End end = end_.load(std::memory_order_acquire);
    if (newest_.load(std::memory_order_relaxed) <= as_of) return view(end);
    return view(end_at(length_as_of(as_of, end.length)));
  }
  // The commit that made that version, for a state that is no older than the image.
  [[nodiscard]] CommitNumber version(CommitNumber as_of) const {
    const std::size_t length = length_as_of(as_of, end_.load(std::memory_order_acquire).length);
    return length == 0 ? image_commit_ : edits()[length - 1].commit;
  }
  // At least the serials that changed in that span. Nothing if the stamps do not reach so far back.
  [[nodiscard]] std::optional<ObjectSet> changed_between(CommitNumber after,
                                                         CommitNumber through) const;
  // It only prefetches, so `page` may have been freed.
  static void warm_header(const LivePage* page) {
    constexpr std::size_t with_first_serials = 256;
    warm({reinterpret_cast<const std::byte*>(page), with_first_serials});
  }
  void note_read() const {
    if (!read_.load(std::memory_order_relaxed)) read_.store(true, std::memory_order_relaxed);
    touch();
  }

  // The rest is for the writer.

  // For the cache's choice of what to evict.
  void touch() const {
    if (!touched_.load(std::memory_order_relaxed)) touched_.store(true, std::memory_order_relaxed);
  }
  [[nodiscard]] bool take_touch() const {
    return touched_.exchange(false, std::memory_order_relaxed);
  }
  // Whether anyone has read it since it was made. If not, it is not worth a successor.
  [[nodiscard]] bool was_read() const { return read_.load(std::memory_order_relaxed); }
  // Without the image.
  [[nodiscard]] std::size_t memory_bytes() const;
  [[nodiscard]] const Page& image() const { return image_; }
  [[nodiscard]] PageView newest() const { return view(end()); }

  // How many edits a commit's redo for the page makes. Nothing if it clears the page, or has so
  // many that a new image is the better way.
  [[nodiscard]] static std::optional<std::size_t> count_edits(Bytes records);
  // Starts the memory misses of apply().
  void warm_for_edit(Serial serial) const {
    const std::size_t length = end().length;
    warm_all(std::span(serials(), length + 1));
    warm_all(std::span(edits() + length, 1));
    for (const Bytes place : newest().likely_places(serial)) warm(place);
  }
  [[nodiscard]] bool has_room_for(std::size_t edits) const {
    return end().length + edits <= capacity_;
  }
  // `records` must last until a successor's image has them, and this one has been freed.
  void apply(CommitNumber commit, Bytes records);
  // The version that should become its image, if the list has grown too long or too heavy.
  [[nodiscard]] std::optional<CommitNumber> wanted_image() const;

  // Each makes a successor.
  [[nodiscard]] Owned with_room_for(std::size_t edits) const;
  [[nodiscard]] Owned with_image(CommitNumber commit, Page image, CommitNumber folded) const;

 private:
  struct End {
    std::uint64_t length : 20;
    std::uint64_t page_reshaped : 1;
    std::uint64_t page_words : 21;
    std::uint64_t page_count : 22;
  };
  struct Stamp {
    CommitNumber commit;
    Serial serial;
  };
  struct Patched {
    struct Copy {
      CommitNumber commit;
      Buffer bytes;
    };
    std::vector<Copy> copies;
    std::size_t bytes = 0;

    void add(Copy copy);
  };

  LivePage(PageId id, CommitNumber commit, Page image, std::size_t capacity, std::size_t stamps);
  [[nodiscard]] static Owned allocate(PageId id, CommitNumber commit, Page image, std::size_t room,
                                      std::span<const Stamp> stamps);
  [[nodiscard]] static std::size_t size_for(std::size_t capacity, std::size_t stamps);

  // The three arrays follow the object in its allocation.
  [[nodiscard]] Serial* serials() const {
    // NOLINTNEXTLINE(*-const-cast): the arrays are no part of the object.
    return reinterpret_cast<Serial*>(const_cast<LivePage*>(this) + 1);
  }
  [[nodiscard]] ObjectEdit* edits() const {
    return reinterpret_cast<ObjectEdit*>(serials() + capacity_);
  }
  // Newest first.
  [[nodiscard]] std::span<Stamp> stamps() const {
    return {reinterpret_cast<Stamp*>(edits() + capacity_), stamp_count_};
  }

  [[nodiscard]] End end() const { return end_.load(std::memory_order_relaxed); }
  [[nodiscard]] End end_at(std::size_t length) const;
  [[nodiscard]] std::size_t length_as_of(CommitNumber as_of, std::size_t length) const;
  [[nodiscard]] PageView view(End end) const {
    return {image_,         {serials(), end.length}, edits(), end.page_words * 8UL,
            end.page_count, end.page_reshaped != 0};
  }
  // Gives the successor the edits from `first` on.
  void hand_over(std::size_t first, LivePage& successor) const;
  [[nodiscard]] Bytes keep_patched(CommitNumber commit, Buffer bytes);

  // Every read needs these.
  const Page image_;
  const CommitNumber image_commit_;
  std::atomic<CommitNumber> newest_;  // It moves before `end_`.
  std::atomic<End> end_;
  const PageId id_;
  const std::uint8_t capacity_;
  const std::uint8_t stamp_count_;
  mutable std::atomic<bool> touched_ = false;
  mutable std::atomic<bool> read_ = false;

  CommitNumber stamped_after_;  // Every later change has a stamp or an edit.
  CommitNumber folded_ = 0;
  std::unique_ptr<Patched> patched_;
};

}  // namespace strake::storage
