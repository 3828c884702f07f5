#pragma once
#include <atomic>
#include <memory>

// A handle is a slot's number and a serial, dressed as a pointer and never dereferenced. So one
// that has been closed is known for what it is, even once its slot serves another. A call pins each
// handle that it uses, and a closed one ends when its last pin goes. All of this is thread-safe.
namespace strake::c {

// Kinds are told apart by their addresses.
struct Kind {
  const char* name;
  bool shared = false;  // Whether several calls may use one at once.
};

using Flag = std::atomic<bool>;

// What a handle stands for. Each kind derives from it, and has a `static constexpr Kind kind`.
struct Resource {
  virtual ~Resource() = default;
  // Called once, as it is closed. Other threads may be using it.
  virtual void on_close() { closed = true; }
  [[nodiscard]] bool is_cancelled() const { return closed || (origin && *origin); }

  Flag closed = false;
  std::shared_ptr<Flag> origin;  // Set once the database that it came from is closed.
};

// Who ends a handle: the user, or the library, which has only lent it to a callback.
enum class Closer { user, library };

namespace handles {

struct Slot;

// Throws LimitExceeded if too many are open.
[[nodiscard]] void* open(const Kind& kind, std::unique_ptr<Resource> resource, Closer closer);

[[nodiscard]] bool is_open(const void* handle);
// Throws Misuse for a handle that is not open, or that is not to be shared and is in use.
[[nodiscard]] Slot& pin(const Kind& kind, const void* handle);
[[nodiscard]] Resource& resource_in(const Slot& slot);

// Each of these gives the resource if it is the caller's turn to end it.
[[nodiscard]] std::unique_ptr<Resource> unpin(Slot& slot) noexcept;
// For the user. Throws Misuse for a handle that is not open, or is the library's.
[[nodiscard]] std::unique_ptr<Resource> close(const void* handle);
// For the library, which waits for calls on other threads. Does nothing if the handle is not open.
[[nodiscard]] std::unique_ptr<Resource> take_back(const void* handle) noexcept;

}  // namespace handles
}  // namespace strake::c
