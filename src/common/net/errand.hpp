#pragma once
#include <future>

#include "net/threads.hpp"

namespace strake::net {

// Work on a thread of its own, which is left behind if a disk holds it for ever. So the work must
// own all that it uses.
template <class Result = void>
class Errand {
 public:
  Errand(const char* name, std::function<Result()> work) {
    const auto task = std::make_shared<std::packaged_task<Result()>>(std::move(work));
    result_ = task->get_future();
    thread_ = start_thread(name, [task] { (*task)(); });
  }
  Errand(const Errand&) = delete;
  Errand& operator=(const Errand&) = delete;
  ~Errand() {
    if (!ends_within({})) thread_.detach();
  }

  [[nodiscard]] bool ends_within(std::chrono::nanoseconds patience) const {
    return result_.wait_for(patience) == std::future_status::ready;
  }
  // Waits for the end, and throws whatever the work threw.
  Result result() const { return result_.get(); }  // NOLINT(modernize-use-nodiscard)

 private:
  std::shared_future<Result> result_;
  std::jthread thread_;
};

}  // namespace strake::net
