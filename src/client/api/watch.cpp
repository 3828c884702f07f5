#include <strake/watch.hpp>

#include <strake/errors.hpp>

#include "api/arguments.hpp"
#include "api/event_bell.hpp"
#include "engine/watcher.hpp"

namespace strake {

const Author& News::author(const Change& change) const {
  const auto found = std::ranges::lower_bound(authors, change.commit, {}, &Author::commit);
  if (found == authors.end() || found->commit != change.commit) {
    throw Misuse("that change is not in this news; ask the news that listed it");
  }
  return *found;
}

Watch::Watch(std::unique_ptr<client::Watcher> watcher) : watcher_(std::move(watcher)) {}
Watch::Watch(Watch&& other) noexcept = default;
Watch& Watch::operator=(Watch&& other) noexcept = default;
Watch::~Watch() = default;

News Watch::next(std::chrono::milliseconds wait) {
  if (!watcher_) api::moved_from("watch");
  return watcher_->next(std::clamp<std::chrono::milliseconds>(wait, {}, std::chrono::years(10)));
}

int Watch::descriptor() {
  if (!watcher_) api::moved_from("watch");
  if (watcher_->bell() == nullptr) watcher_->attach(api::new_event_bell());
  return watcher_->bell()->descriptor();
}

}  // namespace strake
