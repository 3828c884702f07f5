#pragma once
#include <sys/types.h>

#include <chrono>
#include <thread>

namespace strake::test {

// Delays each write by the thread that writes a server's log, as a slow or frozen disk would, until
// this or that thread ends. All else goes on.
class SickLog {
 public:
  // Returns once it is attached to that thread.
  SickLog(pid_t server, std::chrono::milliseconds delay);

  // False if this machine allows no ptrace.
  explicit operator bool() const { return attached_; }

 private:
  bool attached_ = false;
  std::jthread tracer_;
};

}  // namespace strake::test
