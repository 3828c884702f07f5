#pragma once
#include <array>
#include <atomic>
#include <deque>

#include "base/mutex.hpp"
#include "model/grants.hpp"
#include "model/owner.hpp"

namespace strake::storage {

// Whose each page is: a file's, by its extent, or else that of the owner that an order has named.
// See model/owner.hpp. Any thread may ask at any time, and waits only for an owner that is
// changing just then.
//
// 1. It has a commit's orders before any state has that commit.
// 2. Obeying the orders since any point once more changes nothing, so a checkpoint may be ahead of
//    its replay point.
// 3. An extent is noted before its owners, so a checkpoint has it before them too.
class PageOwners {
 public:
  struct Changes {
    std::vector<ExtentIndex> extents;  // Ascending.
    std::uint64_t through = 0;         // For the next call.
  };

  void note_extent(ExtentIndex index, const Extent& extent);
  // These two pass over pages that are no tree's or chunk's. The second may throw Malformed.
  void obey(const PageRedo& orders);
  void restore(const ExtentOwners& saved);

  // Nothing if its extent has not been handed out.
  [[nodiscard]] std::optional<FileId> file_of(PageId page) const {
    const Slot* slot = find(extent_of(page));
    const std::uint64_t file =
        slot != nullptr ? slot->file.load(std::memory_order_acquire) : no_file;
    return file != no_file ? std::optional(static_cast<FileId>(file)) : std::nullopt;
  }
  [[nodiscard]] Owner owner_of(PageId page) const;
  // The page whose owner says what this one belongs to: its upload's record, or else itself.
  [[nodiscard]] PageId deciding_page(PageId page) const {
    const Owner owner = owner_of(page);
    return names_record(owner) ? page_of(owner.object()) : page;
  }
  [[nodiscard]] Resource resource_of(PageId page) const {
    const auto file = file_of(page);
    if (!file) return {};
    if (!is_system(*file)) return {Resource::Kind::file, static_cast<std::uint64_t>(*file)};
    return resolve(owner_of(page), [this](PageId record) { return owner_of(record); });
  }
  // What a page with that owner belongs to. `owner_of_record(PageId)` gives an upload's Owner.
  template <class OwnerOfRecord>
  [[nodiscard]] Resource resolve(Owner owner, OwnerOfRecord owner_of_record) const {
    using enum Owner::Kind;
    if (owner.kind() == tree) return {Resource::Kind::tree, owner.value()};
    if (names_record(owner)) {
      owner = owner_of_record(page_of(owner.object()));
      if (owner.is_chunk_or_list()) return {};
    }
    if (owner.kind() == upload) return {Resource::Kind::upload, owner.value()};
    if (!owner.is_chunk_or_list() && owner.kind() != published) return {};
    const auto file = file_of(page_of(owner.object()));
    if (!file || is_system(*file)) return {};
    return {Resource::Kind::file, static_cast<std::uint64_t>(*file)};
  }

  // The extents whose owners have changed since the call that gave `through`. With zero, all.
  [[nodiscard]] Changes changes_after(std::uint64_t through) const;
  // Up to the last that is known.
  [[nodiscard]] ExtentOwners of_extent(ExtentIndex index) const;
  [[nodiscard]] std::uint64_t change_count() const;
  // The most that they take in a checkpoint, even once every page that was handed out has one.
  [[nodiscard]] std::uint64_t encoded_bytes() const { return encoded_bytes_; }

 private:
  static constexpr std::uint64_t no_file = ~std::uint64_t{0};
  static constexpr Owner::Kind changing{0xff};
  static constexpr std::size_t block_extents = 4096;
  static constexpr std::size_t blocks = (std::uint64_t{1} << 32) / extent_pages / block_extents;

  struct SystemExtent {
    ExtentIndex index = 0;
    std::uint32_t pages = 0;       // Handed out.
    std::uint64_t changed_at = 0;  // The count of changes, just after its last.
    // A value changes only while its kind is `changing`, and then gets another kind than before.
    std::array<std::atomic<Owner::Kind>, extent_pages> kinds{};
    std::array<std::atomic<std::uint64_t>, extent_pages> values{};

    // Only for whoever holds the mutex.
    [[nodiscard]] Owner at(std::size_t place) const { return {kinds[place], values[place]}; }
  };
  struct Slot {
    std::atomic<std::uint64_t> file = no_file;
    std::atomic<SystemExtent*> system = nullptr;
  };
  using Block = std::array<Slot, block_extents>;

  [[nodiscard]] const Slot* find(ExtentIndex index) const {
    const Block* block = blocks_[index / block_extents].load(std::memory_order_acquire);
    return block != nullptr ? &(*block)[index % block_extents] : nullptr;
  }
  [[nodiscard]] bool names_record(Owner owner) const {
    return owner.is_chunk_or_list() && file_of(page_of(owner.object())) == chunk_file;
  }
  [[nodiscard]] SystemExtent* system_extent(ExtentIndex index) const;
  [[nodiscard]] Owner owner_at(const SystemExtent& extent, std::size_t place) const;
  void set(OwnerOrder order) STRAKE_REQUIRES(mutex_);

  std::array<std::atomic<Block*>, blocks> blocks_{};
  std::atomic<std::uint64_t> encoded_bytes_ = 0;
  mutable Mutex mutex_;  // Of those that change it, and of checkpoints.
  std::deque<Block> kept_blocks_ STRAKE_GUARDED_BY(mutex_);
  std::deque<SystemExtent> system_extents_ STRAKE_GUARDED_BY(mutex_);
  std::uint64_t changes_ STRAKE_GUARDED_BY(mutex_) = 0;
};

}  // namespace strake::storage
