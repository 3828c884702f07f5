#include "sim/fiber.hpp"

#include <vector>

#include <cxxabi.h>
#include <sanitizer/common_interface_defs.h>
#include <boost/context/protected_fixedsize_stack.hpp>

#include "base/check.hpp"

// Null unless the address sanitizer is linked in.
#pragma weak __sanitizer_start_switch_fiber
#pragma weak __sanitizer_finish_switch_fiber

// To see a use after return, it keeps frames aside: by default 11 MB for each of thousands of
// fibers.
// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming,misc-use-internal-*)
extern "C" const char* __asan_default_options() { return "max_uar_stack_size_log=17"; }

namespace strake::sim {
namespace {

namespace context = boost::context;

constexpr std::size_t stack_size = std::size_t{1} << 20;

// Stacks are reused, since most fibers are short.
std::vector<Fiber::Memory>& spares() {
  static std::vector<Fiber::Memory> memories;
  return memories;
}

Fiber::Memory take_memory() {
  if (spares().empty()) return {context::protected_fixedsize_stack(stack_size).allocate()};
  const Fiber::Memory memory = spares().back();
  spares().pop_back();
  return memory;
}

struct KeepStack {
  static void deallocate(context::stack_context& /*stack*/) {}
};

void leave_for(void** saved, const void* bottom, std::size_t size) {
  if (__sanitizer_start_switch_fiber != nullptr)
    __sanitizer_start_switch_fiber(saved, bottom, size);
}

void arrive(void* saved, const void** from_bottom, std::size_t* from_size) {
  if (__sanitizer_finish_switch_fiber == nullptr) return;
  __sanitizer_finish_switch_fiber(saved, from_bottom, from_size);
}

}  // namespace

Fiber::Fiber(std::function<void()> body)
    : body_(std::move(body)),
      memory_(take_memory()),
      inside_(std::allocator_arg,
              context::preallocated(memory_.stack.sp, memory_.stack.size, memory_.stack),
              KeepStack{}, [this](context::fiber&& outside) {
                arrive(memory_.sanitizer, &outer_stack_.bottom, &outer_stack_.size);
                outside_ = std::move(outside);
                std::exchange(body_, nullptr)();
                leave_for(&memory_.sanitizer, outer_stack_.bottom, outer_stack_.size);
                return std::move(outside_);
              }) {}

Fiber::~Fiber() { check(done(), "a fiber runs to its end"); }

void Fiber::resume() {
  swap_exceptions();
  void* saved = nullptr;
  leave_for(&saved, static_cast<char*>(memory_.stack.sp) - memory_.stack.size, memory_.stack.size);
  inside_ = std::move(inside_).resume();
  arrive(saved, nullptr, nullptr);
  swap_exceptions();
  if (done()) spares().push_back(memory_);
}

void Fiber::suspend() {
  leave_for(&memory_.sanitizer, outer_stack_.bottom, outer_stack_.size);
  outside_ = std::move(outside_).resume();
  arrive(memory_.sanitizer, &outer_stack_.bottom, &outer_stack_.size);
}

void Fiber::swap_exceptions() {
  std::swap(exceptions_, *reinterpret_cast<Exceptions*>(abi::__cxa_get_globals()));
}

}  // namespace strake::sim
