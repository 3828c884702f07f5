#include <strake/watch.hpp>

#include <sys/eventfd.h>
#include <unistd.h>

#include <strake/errors.hpp>

#include "api/arguments.hpp"
#include "engine/watcher.hpp"

namespace strake {
namespace {

class EventBell final : public client::Bell {
 public:
  EventBell() {
    if (event_ < 0) {
      throw LimitExceeded(
          "cannot give the watch a descriptor, since this process can have no more open files; "
          "close some, or raise `ulimit -n`");
    }
  }
  EventBell(const EventBell&) = delete;
  EventBell& operator=(const EventBell&) = delete;
  ~EventBell() override { close(event_); }

  void ring() override { eventfd_write(event_, 1); }
  void silence() override {
    eventfd_t rings = 0;
    eventfd_read(event_, &rings);
  }
  [[nodiscard]] int descriptor() const override { return event_; }

 private:
  const int event_ = eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK);
};

}  // namespace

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
  if (watcher_->bell() == nullptr) watcher_->attach(std::make_unique<EventBell>());
  return watcher_->bell()->descriptor();
}

}  // namespace strake
