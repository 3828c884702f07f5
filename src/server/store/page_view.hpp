#pragma once
#include "base/containers.hpp"
#include "model/page.hpp"

namespace strake {

// What one commit left of one object, and of the object's page.
struct ObjectEdit {
  const std::byte* bytes;
  CommitNumber commit;
  std::uint64_t size : 17;
  std::uint64_t kind : 2;
  std::uint64_t erased : 1;
  std::uint64_t page_reshaped : 1;  // The page may have other serials than its image.
  std::uint64_t page_words : 21;    // Its size, in units of 8 bytes.
  std::uint64_t page_count : 22;
};

// One version of a page, as an image and the edits since. It owns neither. Its calls are Page's.
class PageView {
 public:
  // `serials[i]` is the object of `edits[i]`. They are in the order of their commits.
  PageView(const Page& image, std::span<const Serial> serials, const ObjectEdit* edits,
           std::size_t size, std::size_t count, bool reshaped)
      : image_(&image),
        serials_(serials.data()),
        edits_(edits),
        length_(static_cast<std::uint16_t>(serials.size())),
        reshaped_(reshaped),
        size_(static_cast<std::uint32_t>(size)),
        count_(static_cast<std::uint32_t>(count)) {}
  explicit PageView(const Page& image) : PageView(image, {}, nullptr, image.size(), 0, false) {}
  explicit PageView(Page&&) = delete;

  // The version as one image, if it has no edits.
  [[nodiscard]] const Page* flat() const { return length_ == 0 ? image_ : nullptr; }
  [[nodiscard]] bool whole() const { return image_->whole(); }
  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] std::size_t count() const { return length_ == 0 ? image_->count() : count_; }

  [[nodiscard]] std::optional<Object> find(Serial wanted) const {
    for (std::size_t index = length_; index-- > 0;) {
      if (serials_[index] == wanted) return edited(index);
    }
    return image_->find(wanted);
  }
  // Where find() will have its first memory misses.
  [[nodiscard]] Page::Places likely_places(Serial wanted) const {
    for (std::size_t index = length_; index-- > 0;) {
      if (serials_[index] == wanted) return {std::as_bytes(std::span(edits_ + index, 1))};
    }
    return image_->likely_places(wanted);
  }

  template <class Each>
  void for_each_in(const ObjectSet& serials, Each each) const {
    if (length_ == 0) return image_->for_each_in(serials, each);
    if (are_few(serials)) {
      for (const auto [first, last] : serials.ranges()) {
        for (std::uint64_t serial = first; serial <= last; ++serial) {
          if (const auto object = find(static_cast<Serial>(serial))) each(*object);
        }
      }
      return;
    }
    Indexes indexes;
    last_edits_in(serials, indexes);
    auto next = indexes.begin();
    const auto take_edit = [&] {
      if (const auto object = edited(*next++)) each(*object);
    };
    image_->for_each_in(serials, [&](const Object& object) {
      while (next != indexes.end() && serials_[*next] < object.serial) take_edit();
      if (next != indexes.end() && serials_[*next] == object.serial) return take_edit();
      each(object);
    });
    while (next != indexes.end()) take_edit();
  }
  [[nodiscard]] std::size_t count_in(const ObjectSet& serials) const;
  [[nodiscard]] Page select(const ObjectSet& serials) const;
  // The whole version as an image of its own.
  [[nodiscard]] Page build() const;

 private:
  using Indexes = SmallVector<std::uint16_t, 128>;

  // Whether looking each one up is faster than sorting the edits.
  [[nodiscard]] static bool are_few(const ObjectSet& serials) {
    constexpr std::uint64_t few = 8;
    std::uint64_t count = 0;
    for (const auto [first, last] : serials.ranges()) count += std::uint64_t{last} - first + 1;
    return count <= few;
  }
  // Lists the last edit of each of those objects that has any, by ascending serial.
  void last_edits_in(const ObjectSet& serials, Indexes& indexes) const;
  [[nodiscard]] std::optional<Object> edited(std::size_t index) const {
    const ObjectEdit& edit = edits_[index];
    if (edit.erased) return std::nullopt;
    return Object{serials_[index], static_cast<Kind>(edit.kind), {edit.bytes, edit.size}};
  }

  const Page* image_;
  const Serial* serials_;
  const ObjectEdit* edits_;
  std::uint16_t length_;  // Of those two.
  bool reshaped_;
  std::uint32_t size_;
  std::uint32_t count_;
};

}  // namespace strake
