#include "serving/page_source.hpp"

#include <strake/errors.hpp>

#include "base/probe.hpp"
#include "model/remnant.hpp"

namespace strake::serving {

Page PageSource::denial_of(PageId page, bool explained) const {
  std::string cause = explained ? rights_->denial(Right::read, page).message : std::string();
  return Remnant{.loss = {.cause = std::move(cause), .commit = Remnant::Loss::forbidden}}.as_page();
}

bool PageSource::change_share(std::size_t bytes) {
  const std::size_t wanted = bytes > always_afforded ? bytes : 0;
  if (room_ == nullptr) return wanted == 0;
  const std::size_t all = room_->taken += wanted - std::exchange(taken_, wanted);
  return wanted == 0 || all <= room_->capacity;
}

std::span<const PageId> PageSource::first_batch(std::span<const PageId> pages) {
  std::size_t count = store_.fitting(pages, state_, always_afforded);
  for (std::size_t bytes = 2 * always_afforded;
       count < pages.size() && bytes <= most_image_bytes && reserve(kept_bytes_ + bytes);
       bytes *= 2) {
    count = store_.fitting(pages, state_, bytes);
  }
  return pages.first(count);
}

PageView PageSource::keep(Page image) {
  kept_bytes_ += image.size();
  return PageView(kept_.emplace_front(std::move(image)));
}

std::optional<PageView> PageSource::find(PageId page) {
  if (forbids(page)) {
    static const Page nothing_left = Remnant().as_page();
    return PageView(nothing_left);
  }
  if (reader_) {
    const auto view = reader_->find(page);
    if (view) kept_bytes_ += view->size();
    return view;
  }
  auto image = store_.try_read(page, state_, bulk_);
  return image ? std::optional(keep(std::move(*image))) : std::nullopt;
}

std::vector<PageView> PageSource::read(std::span<const PageId> pages) {
  std::vector<PageView> images;
  const auto read = [&] {
    for (Page& image : store_.read(pages, state_, bulk_)) images.push_back(keep(std::move(image)));
  };
  disk_->wait_for(read, pages);
  return images;
}

void PageSource::require_unexpired() const {
  if (!state_.expired()) return;
  throw SnapshotExpired(
      "the view lasted too long for the server to keep its old versions, or its revision was "
      "dropped; run it again");
}

ObjectSet PageSource::changed_since(PageId page, CommitNumber since) const {
  auto changed = store_.changed_since(page, since, state_);
  if (!changed) return ObjectSet::all();
  probe<"copy refreshed by its changes">();
  return std::move(*changed);
}

}  // namespace strake::serving
