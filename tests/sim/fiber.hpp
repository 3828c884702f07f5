#pragma once
#include <functional>

#include <boost/context/fiber.hpp>

namespace strake::sim {

// A stack of its own for code that blocks. It must run to its end before it is destroyed.
class Fiber {
 public:
  struct Memory {
    boost::context::stack_context stack;
    void* sanitizer = nullptr;  // The address sanitizer's own stack for it.
  };

  explicit Fiber(std::function<void()> body);
  Fiber(const Fiber&) = delete;
  Fiber& operator=(const Fiber&) = delete;
  ~Fiber();

  // From outside: runs the body until it suspends or ends.
  void resume();
  // From inside.
  void suspend();
  [[nodiscard]] bool done() const { return !inside_; }

 private:
  // The C++ ABI's per-thread record of exceptions in flight. Each fiber needs its own, or one that
  // waits in a catch block or a destructor would corrupt the others'.
  struct Exceptions {
    void* caught = nullptr;
    unsigned uncaught = 0;
  };
  struct Stack {
    const void* bottom = nullptr;
    std::size_t size = 0;
  };

  void swap_exceptions();

  std::function<void()> body_;
  Memory memory_;
  boost::context::fiber inside_;
  boost::context::fiber outside_;
  Exceptions exceptions_;
  Stack outer_stack_;  // For the address sanitizer.
};

}  // namespace strake::sim
