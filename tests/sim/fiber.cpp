#include "sim/fiber.hpp"

#include <vector>

#include <cxxabi.h>
#include <sanitizer/common_interface_defs.h>
#include <boost/context/protected_fixedsize_stack.hpp>

#include "base/check.hpp"

// Null unless the address sanitizer is linked in.
#pragma weak __sanitizer_start_switch_fiber
#pragma weak __sanitizer_finish_switch_fiber

namespace strake::sim {
namespace {

namespace context = boost::context;

constexpr std::size_t stack_size = std::size_t{1} << 20;

std::vector<context::stack_context>& spare_stacks() {
  static std::vector<context::stack_context> stacks;
  return stacks;
}

context::stack_context take_stack() {
  if (spare_stacks().empty()) return context::protected_fixedsize_stack(stack_size).allocate();
  const context::stack_context stack = spare_stacks().back();
  spare_stacks().pop_back();
  return stack;
}

struct Recycler {
  static void deallocate(context::stack_context& stack) { spare_stacks().push_back(stack); }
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
      memory_(take_stack()),
      inside_(std::allocator_arg, context::preallocated(memory_.sp, memory_.size, memory_),
              Recycler{}, [this](context::fiber&& outside) {
                arrive(nullptr, &outer_stack_.bottom, &outer_stack_.size);
                outside_ = std::move(outside);
                std::exchange(body_, nullptr)();
                void* saved = nullptr;
                leave_for(&saved, outer_stack_.bottom, outer_stack_.size);
                return std::move(outside_);
              }) {}

Fiber::~Fiber() { check(done(), "a fiber runs to its end"); }

void Fiber::resume() {
  swap_exceptions();
  void* saved = nullptr;
  leave_for(&saved, static_cast<char*>(memory_.sp) - memory_.size, memory_.size);
  inside_ = std::move(inside_).resume();
  arrive(saved, nullptr, nullptr);
  swap_exceptions();
}

void Fiber::suspend() {
  void* saved = nullptr;
  leave_for(&saved, outer_stack_.bottom, outer_stack_.size);
  outside_ = std::move(outside_).resume();
  arrive(saved, &outer_stack_.bottom, &outer_stack_.size);
}

void Fiber::swap_exceptions() {
  std::swap(exceptions_, *reinterpret_cast<Exceptions*>(abi::__cxa_get_globals()));
}

}  // namespace strake::sim
