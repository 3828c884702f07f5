#pragma once
#include <condition_variable>
#include <mutex>
#include <vector>

#include "native/call.hpp"

namespace strake::python {

// The right to use something that is for one thread at a time. The interpreter's lock is not
// enough, since a call lets go of that to wait. Threads get it in the order that they asked.
class Turn {
 public:
  // Whether this thread could wait for ever: it has the turn or awaits it already, or the
  // interpreter is shutting down and has stopped the thread that has it, or it leads and this
  // thread has another.
  [[nodiscard]] bool is_stuck();
  // From now on, a thread that has this turn may wait for another, which does not lead.
  void lead();

  // Throws Misuse if it is stuck, or what a signal handler raises.
  void lock();
  // Within a Call, for a turn that is not stuck. Always takes it: once that call is giving up, it
  // makes the threads ahead give up too.
  void seize();
  void unlock();

 private:
  [[nodiscard]] bool join_queue();
  [[nodiscard]] bool wait_briefly();

  std::mutex mutex_;  // Guards what follows.
  std::condition_variable passed_;
  std::vector<Haste*> queue_;  // Threads, each by its own flag. The first has the turn.
  bool leads_ = false;
};

}  // namespace strake::python
