#include "store/replica/page_rescue.hpp"

namespace strake::storage {
namespace {

constexpr auto rescue_poll = std::chrono::milliseconds(1);
constexpr int most_rescue_polls = 2000;

}  // namespace

PageRescue::PageRescue(const ReplicaParts& parts) : parts_(parts) {
  parts.contents.builder.rescue_with(std::bind_front(&PageRescue::await, this));
}

void PageRescue::listen(std::function<void()> on_wanted) {
  const std::lock_guard lock(mutex_);
  on_wanted_ = std::move(on_wanted);
}

PageCopy PageRescue::await(const PageVersion& version) {
  std::unique_lock lock(mutex_);
  if (!on_wanted_) return {version};
  const auto notify = on_wanted_;
  const Answer answer =
      awaited_.try_emplace(version, std::make_shared<Answer::element_type>()).first->second;
  for (int polls = 0; !*answer && on_wanted_ && polls < most_rescue_polls; ++polls) {
    lock.unlock();
    if (polls == 0) notify();
    parts_.disk.sleep(rescue_poll);
    lock.lock();
  }
  if (!*answer) awaited_.erase(version);
  return answer->value_or(PageCopy{version});
}

std::vector<PageVersion> PageRescue::wanted(std::size_t most, bool only_awaited) {
  std::vector<PageVersion> versions;
  PageIndex& index = parts_.contents.index;
  const std::lock_guard lock(mutex_);
  for (const auto& [version, answer] : awaited_) {
    if (versions.size() < most) versions.push_back(version);
  }
  for (std::set<PageId> listed; !only_awaited && versions.size() < most;) {
    const auto page = index.damage().next_after(last_listed_);
    if (!page || !listed.insert(*page).second) break;
    last_listed_ = *page;
    versions.push_back({*page, index.head(*page).newest});
  }
  return versions;
}

bool PageRescue::is_cached(PageId page) const {
  PageIndex& index = parts_.contents.index;
  return index.head(page).newest != 0 && index.in_memory(page);
}

PageCopy PageRescue::read(const PageVersion& version) const {
  using Result = PageCopy::Result;
  Contents& contents = parts_.contents;
  if (version.commit > contents.newest().commit()) return {version, Result::not_yet};
  auto recipe = contents.index.recipe(version.page, version.commit, Use::no);
  if (!recipe || recipe->commit != version.commit) return {version, Result::replaced};
  const std::vector<Image> images = contents.builder.build({std::move(*recipe)});
  if (images.empty()) return {version, Result::replaced};
  if (!images.front().page.whole()) return {version, Result::damaged};
  return {version, Result::whole, images.front().page};
}

void PageRescue::take(const PageCopy& copy) {
  if (copy.result == PageCopy::Result::whole && copy.page.whole()) {
    PageIndex& index = parts_.contents.index;
    const std::array images{Image{copy.version.page, copy.version.commit, copy.page}};
    index.remember(images.front());
    // Without room the page stays listed as damaged, and is asked for again.
    std::ignore = parts_.contents.file.write(
        Stream::cleaned, images, Slabs::least_reserve, [&](const Image& image, Location location) {
          std::ignore = index.place(image, location, true, index.damage().mends(), {});
        });
  }
  const std::lock_guard lock(mutex_);
  if (const auto found = awaited_.extract(copy.version)) *found.mapped() = copy;
}

}  // namespace strake::storage
