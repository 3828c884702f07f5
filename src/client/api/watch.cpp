#include <strake/watch.hpp>

#include "api/arguments.hpp"
#include "engine/watcher.hpp"

namespace strake {

Watch::Watch(std::unique_ptr<client::Watcher> watcher) : watcher_(std::move(watcher)) {}
Watch::Watch(Watch&& other) noexcept = default;
Watch& Watch::operator=(Watch&& other) noexcept = default;
Watch::~Watch() = default;

News Watch::next(std::chrono::milliseconds wait) {
  if (!watcher_) api::moved_from("watch");
  return watcher_->next(std::clamp<std::chrono::milliseconds>(wait, {}, std::chrono::years(10)));
}

}  // namespace strake
