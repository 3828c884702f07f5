#include "api/c/handles.hpp"

#include <array>
#include <bit>
#include <thread>
#include <utility>

#include <fmt/core.h>
#include <strake/errors.hpp>

#include "api/c/call.hpp"
#include "base/forks.hpp"
#include "base/mutex.hpp"

namespace strake::c::handles {

// On a cache line of its own, since each call writes to it.
struct alignas(64) Slot {
  // The serial as it stands in the handle, then `open_bit`, then the number of pins. The other
  // fields are set before it opens, and stay unchanged while it is open or pinned.
  std::atomic<std::uint64_t> state = 0;
  const Kind* kind = nullptr;
  std::unique_ptr<Resource> resource;
  Closer closer = Closer::user;
  std::uint32_t index = 0;
  std::uint32_t next_free = 0;
};

namespace {

constexpr std::size_t slots_per_block = 4096;
constexpr std::uint64_t most_slots = slots_per_block * 4096;
constexpr std::uint64_t open_bit = most_slots / 2;

constexpr std::uint64_t pins_in(std::uint64_t state) { return state % open_bit; }

// Slots never move and are never freed, so finding one takes no lock. Slot zero is never used.
class Table {
 public:
  // It is never destroyed, since static destructors may close handles.
  static Table& get() {
    static auto* const table = new Table;
    return *table;
  }

  [[nodiscard]] Slot* at(std::size_t index) const {
    Slot* block = blocks_[index / slots_per_block].load(std::memory_order_acquire);
    return block != nullptr ? block + (index % slots_per_block) : nullptr;
  }

  // Whether a handle that was once open is from before the fork that made this process.
  [[nodiscard]] bool is_inherited(const void* handle) const {
    return std::bit_cast<std::uint64_t>(handle) / most_slots <= inherited_;
  }

  [[nodiscard]] void* open(const Kind& kind, std::unique_ptr<Resource>& resource, Closer closer) {
    const MutexLock lock(mutex_);
    const std::uint32_t index = first_free_ != 0 ? first_free_ : add_slot();
    Slot& slot = *at(index);
    first_free_ = slot.next_free;
    slot.kind = &kind;
    slot.resource = std::move(resource);
    slot.closer = closer;
    slot.index = index;
    const std::uint64_t serial = ++serials_ * most_slots;
    slot.state = serial + open_bit;
    return std::bit_cast<void*>(serial + index);
  }

  [[nodiscard]] std::unique_ptr<Resource> free(Slot& slot) {
    const MutexLock lock(mutex_);
    slot.next_free = std::exchange(first_free_, slot.index);
    return std::move(slot.resource);
  }

 private:
  Table() { on_fork(before_fork, after_fork, in_child); }

  static void before_fork() STRAKE_THREAD_SAFETY(acquire_capability(get().mutex_)) {
    get().mutex_.lock();
  }
  static void after_fork() STRAKE_THREAD_SAFETY(release_capability(get().mutex_)) {
    get().mutex_.unlock();
  }
  static void in_child() STRAKE_THREAD_SAFETY(release_capability(get().mutex_)) {
    get().inherited_ = get().serials_;
    after_fork();
  }

  std::uint32_t add_slot() STRAKE_REQUIRES(mutex_) {
    if (slots_ == most_slots) {
      throw LimitExceeded(fmt::format("{} handles are open: close some", most_slots - 1));
    }
    if (at(slots_) == nullptr) blocks_[slots_ / slots_per_block] = new Slot[slots_per_block];
    return slots_++;
  }

  std::array<std::atomic<Slot*>, most_slots / slots_per_block> blocks_{};
  std::uint64_t inherited_ = 0;  // The parent's last serial. Set before a child has other threads.
  Mutex mutex_;  // Guards the rest, and the adding of blocks. It is held during a fork.
  std::uint32_t slots_ STRAKE_GUARDED_BY(mutex_) = 1;
  std::uint32_t first_free_ STRAKE_GUARDED_BY(mutex_) = 0;
  std::uint64_t serials_ STRAKE_GUARDED_BY(mutex_) = 0;
};

struct Pinned {
  Slot* slot = nullptr;  // Null if the handle is not open.
  bool alone = false;
};

// The handle's slot, if there is one, and the state of that while the handle is open and idle.
std::pair<Slot*, std::uint64_t> locate(const void* handle) {
  const auto number = std::bit_cast<std::uint64_t>(handle);
  return {Table::get().at(number % most_slots), number - (number % most_slots) + open_bit};
}

Pinned try_pin(const void* handle) {
  const auto [slot, idle] = locate(handle);
  if (slot == nullptr) return {};
  std::uint64_t state = idle;
  while (!slot->state.compare_exchange_weak(state, state + 1)) {
    if (state - pins_in(state) != idle) return {};
  }
  return {slot, state == idle};
}

// Marks a pinned slot as closed. False if another thread did first.
bool shut(Slot& slot) {
  const bool was_open = (slot.state.fetch_and(~open_bit) & open_bit) != 0;
  if (was_open) slot.resource->on_close();
  return was_open;
}

[[noreturn]] void refuse(const Kind& wanted, const void* handle, Slot* pinned) {
  if (handle == nullptr) throw Misuse(fmt::format("the {} is null: pass an open one", wanted.name));
  if (pinned == nullptr) {
    throw Misuse(
        fmt::format("this {} has been closed, or never was one: pass an open one", wanted.name));
  }
  const Kind& kind = *pinned->kind;
  Call::end(unpin(*pinned));
  if (Table::get().is_inherited(handle)) {
    throw Misuse(fmt::format("this {} belongs to the process that forked this one: connect again",
                             kind.name));
  }
  if (&kind != &wanted) {
    throw Misuse(fmt::format("this handle is a {}: pass a {}", kind.name, wanted.name));
  }
  throw Misuse(fmt::format("another thread is using this {}: let them take turns", kind.name));
}

}  // namespace

void* open(const Kind& kind, std::unique_ptr<Resource> resource, Closer closer) {
  return Table::get().open(kind, resource, closer);
}

bool is_open(const void* handle) {
  const auto [slot, idle] = locate(handle);
  const std::uint64_t state = slot != nullptr ? slot->state.load() : 0;
  return state - pins_in(state) == idle;
}

Slot& pin(const Kind& kind, const void* handle) {
  const auto [slot, alone] = try_pin(handle);
  if (slot == nullptr || slot->kind != &kind || !(alone || kind.shared) ||
      Table::get().is_inherited(handle)) [[unlikely]] {
    refuse(kind, handle, slot);
  }
  return *slot;
}

Resource& resource_in(const Slot& slot) { return *slot.resource; }

std::unique_ptr<Resource> unpin(Slot& slot) noexcept {
  const bool last = --slot.state % most_slots == 0;
  return last ? Table::get().free(slot) : nullptr;
}

std::unique_ptr<Resource> close(const void* handle) {
  Slot* slot = try_pin(handle).slot;
  const bool lent = slot != nullptr && slot->closer == Closer::library;
  const bool closed = slot != nullptr && !lent && shut(*slot);
  auto resource = slot != nullptr ? unpin(*slot) : nullptr;
  if (closed) return resource;
  Call::end(std::move(resource));
  throw Misuse(lent ? "this transaction is only lent to its callback: return from that to end it"
                    : "this handle has been closed, or never was one: close each only once");
}

std::unique_ptr<Resource> take_back(const void* handle) noexcept {
  Slot* slot = try_pin(handle).slot;
  if (slot == nullptr) return nullptr;
  if (shut(*slot) && slot->closer == Closer::library) {
    while (pins_in(slot->state) > 1) std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  return unpin(*slot);
}

}  // namespace strake::c::handles
