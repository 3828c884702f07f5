#include "api/event_bell.hpp"

#include <windows.h>

#include <strake/errors.hpp>

namespace strake::api {
namespace {

class EventBell final : public client::Bell {
 public:
  EventBell() {
    if (event_ == nullptr) {
      throw LimitExceeded(
          "cannot give the watch an event, since this process can have no more handles; close "
          "some");
    }
  }
  EventBell(const EventBell&) = delete;
  EventBell& operator=(const EventBell&) = delete;
  ~EventBell() override { CloseHandle(event_); }

  void ring() override { SetEvent(event_); }
  void silence() override { ResetEvent(event_); }
  [[nodiscard]] int descriptor() const override { return HandleToLong(event_); }

 private:
  const HANDLE event_ = CreateEventW(nullptr, TRUE, FALSE, nullptr);
};

}  // namespace

std::unique_ptr<client::Bell> new_event_bell() { return std::make_unique<EventBell>(); }

}  // namespace strake::api
