#include "api/c/handles.hpp"

#include <pthread.h>

#include <array>
#include <atomic>
#include <bit>
#include <mutex>

#include <fmt/core.h>
#include <strake/errors.hpp>

namespace strake::c::handles {
namespace {

constexpr std::size_t slots_per_block = 4096;
constexpr std::size_t most_slots = slots_per_block * 4096;

struct Slot {
  std::atomic<std::uint64_t> handle = 0;  // Set after the rest, and cleared before them.
  const Kind* kind = nullptr;
  std::shared_ptr<void> object;
  Closer closer = Closer::user;
  std::uint32_t next_free = 0;
};

// Slots never move and are never freed, so finding one takes no lock. Slot zero is never used.
class Table {
 public:
  // It is never destroyed, since static destructors may close handles.
  static Table& get() {
    static auto* const table = new Table;
    return *table;
  }

  std::mutex mutex;  // Guards all changes, and is held during a fork.

  [[nodiscard]] Slot* find(const void* handle) const {
    const auto number = std::bit_cast<std::uint64_t>(handle);
    Slot* slot = at(number % most_slots);
    const bool open = slot != nullptr && slot->handle.load(std::memory_order_acquire) == number;
    return open && number != 0 ? slot : nullptr;
  }

  [[nodiscard]] void* open(const Kind& kind, std::shared_ptr<void>& object, Closer closer) {
    const std::uint32_t index = first_free_ != 0 ? first_free_ : add_slot();
    Slot& slot = *at(index);
    first_free_ = slot.next_free;
    slot.kind = &kind;
    slot.object = std::move(object);
    slot.closer = closer;
    const std::uint64_t number = (++serial_ * most_slots) + index;
    slot.handle.store(number, std::memory_order_release);
    return std::bit_cast<void*>(number);
  }

  [[nodiscard]] std::shared_ptr<void> close(Slot& slot) {
    const auto index = static_cast<std::uint32_t>(slot.handle.exchange(0) % most_slots);
    slot.next_free = std::exchange(first_free_, index);
    return std::move(slot.object);
  }

 private:
  Table() {
    const auto unlock = [] { get().mutex.unlock(); };
    if (pthread_atfork([] { get().mutex.lock(); }, unlock, unlock) != 0) throw std::bad_alloc();
  }

  [[nodiscard]] Slot* at(std::size_t index) const {
    Slot* block = blocks_[index / slots_per_block].load(std::memory_order_acquire);
    return block != nullptr ? block + (index % slots_per_block) : nullptr;
  }

  std::uint32_t add_slot() {
    if (slots_ == most_slots) {
      throw LimitExceeded(fmt::format("{} handles are open: close some", most_slots - 1));
    }
    if (at(slots_) == nullptr) blocks_[slots_ / slots_per_block] = new Slot[slots_per_block];
    return slots_++;
  }

  std::array<std::atomic<Slot*>, most_slots / slots_per_block> blocks_{};
  std::uint32_t slots_ = 1;
  std::uint32_t first_free_ = 0;
  std::uint64_t serial_ = 0;
};

[[noreturn]] void refuse(const Kind& wanted, const void* handle, const Slot* slot) {
  if (handle == nullptr) throw Misuse(fmt::format("the {} is null: pass an open one", wanted.name));
  if (slot == nullptr) {
    throw Misuse(
        fmt::format("this {} has been closed, or never was one: pass an open one", wanted.name));
  }
  throw Misuse(fmt::format("this handle is a {}: pass a {}", slot->kind->name, wanted.name));
}

const Slot& slot_of(const Kind& kind, const void* handle) {
  const Slot* slot = Table::get().find(handle);
  if (slot == nullptr || slot->kind != &kind) [[unlikely]] {
    refuse(kind, handle, slot);
  }
  return *slot;
}

}  // namespace

void* open(const Kind& kind, std::shared_ptr<void> object, Closer closer) {
  const std::scoped_lock lock(Table::get().mutex);
  return Table::get().open(kind, object, closer);
}

void* find(const Kind& kind, const void* handle) { return slot_of(kind, handle).object.get(); }

std::shared_ptr<void> hold(const Kind& kind, const void* handle) {
  const std::scoped_lock lock(Table::get().mutex);
  return slot_of(kind, handle).object;
}

void close(const void* handle, Closer closer) {
  std::shared_ptr<void> object;  // Ends after the lock does, since it may close other handles.
  const std::scoped_lock lock(Table::get().mutex);
  Slot* slot = Table::get().find(handle);
  if (slot == nullptr) {
    throw Misuse("this handle has been closed, or never was one: close each only once");
  }
  if (slot->closer == Closer::library && closer == Closer::user) {
    throw Misuse("this transaction is only lent to its callback: return from that to end it");
  }
  object = Table::get().close(*slot);
}

}  // namespace strake::c::handles
