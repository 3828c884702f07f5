#pragma once
#include "base/containers.hpp"
#include "protocol/replies.hpp"
#include "serving/numbering.hpp"
#include "serving/page_source.hpp"
#include "serving/part_maker.hpp"

namespace strake::serving {

// Collects objects for a reply beyond those that its fetch names, all from the fetch's state. They
// take no lock and never cause an error: a page that is damaged or cannot be read is left out.
class Extras {
 public:
  // What to do about a page that is not in memory.
  enum class OnDisk : std::uint8_t { skipped, needed };

  // `reply` has what the client gets anyway.
  Extras(PageSource& source, const protocol::Fetch& fetch, const protocol::Pages& reply,
         OnDisk on_disk)
      : source_(source), fetch_(fetch), reply_(reply), on_disk_(on_disk) {}

  [[nodiscard]] const protocol::Fetch& fetch() const { return fetch_; }
  [[nodiscard]] const protocol::Pages& reply() const { return reply_; }

  void warm(std::span<const ObjectId> ids) const { source_.warm(ids); }
  // Reads together those that are on disk, so that image() need not read them one by one.
  void load(std::span<const PageId> pages);
  // Nothing if the page is not to be had, or so many have been read that the reply must go.
  [[nodiscard]] std::optional<PageView> image(PageId page) {
    const Addition* addition = find_or_load(page);
    return addition != nullptr ? addition->image : std::nullopt;
  }
  [[nodiscard]] bool is_full() const;
  // Whether it has met a page that is needed from the disk, and may not wait for it.
  [[nodiscard]] bool gave_up() const { return gave_up_; }

  // These need the page's image(). An object may be absent.
  void add(ObjectId id) { at(page_of(id)).covers.add(serial_of(id)); }
  void add_whole(PageId page);
  [[nodiscard]] bool has(ObjectId id) const;

  // What has been added, by ascending page, but for what the client gets anyway.
  [[nodiscard]] std::vector<protocol::PageReply> replies(PartMaker& parts);

 private:
  static constexpr std::uint32_t usual_pages = 64;

  struct Addition {
    std::optional<PageView> image;
    ObjectSet covers;
  };

  [[nodiscard]] Addition* find(PageId page) {
    const auto number = pages_.find(page);
    return number ? &additions_[*number] : nullptr;
  }
  [[nodiscard]] Addition& at(PageId page) { return additions_[pages_.find(page).value()]; }
  [[nodiscard]] const Addition* find_or_load(PageId page);
  // Says whether the page is yet to be read from disk.
  [[nodiscard]] bool load_from_memory(PageId page);
  void load_from_disk(std::span<const PageId> pages);
  void read(std::span<const PageId> pages);
  void keep(Addition& addition, const PageView& image);
  void leave_out(PageId page, const ObjectSet& serials);

  PageSource& source_;
  const protocol::Fetch& fetch_;
  const protocol::Pages& reply_;
  const OnDisk on_disk_;
  Numbering<PageId, usual_pages> pages_;
  SmallVector<Addition, usual_pages> additions_;  // By the numbers of those.
  std::size_t bytes_read_ = 0;
  std::size_t bytes_sent_whole_ = 0;
  std::size_t waits_ = 0;  // For the disk.
  bool spent_ = false;     // There is no time or room for another wait.
  bool gave_up_ = false;
  bool disk_failed_ = false;
};

}  // namespace strake::serving
