#include "api/event_bell.hpp"

#include <sys/eventfd.h>
#include <unistd.h>

#include <strake/errors.hpp>

namespace strake::api {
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

std::unique_ptr<client::Bell> new_event_bell() { return std::make_unique<EventBell>(); }

}  // namespace strake::api
