#pragma once
#include <cxxabi.h>

#include <array>
#include <utility>

#include "api/c/arguments.hpp"
#include "api/c/errors.hpp"
#include "api/c/handles.hpp"
#include "engine/connection/link.hpp"

namespace strake::c {

// One call of the C interface, on its thread. It pins the handles that it uses until it returns.
//
// It is cancelled if one of those or their database has been closed, or by its thread's
// strake_cancellation. It then gives up as at a timeout, which the library handles at every wait.
class Call {
 public:
  Call() : outer_(std::exchange(thread_.call, this)) {}
  Call(const Call&) = delete;
  Call& operator=(const Call&) = delete;
  ~Call();

  [[nodiscard]] static Call& current() { return *this_thread_.call; }
  // Makes this thread's later calls obey the cancellation with this handle, or none for null.
  static void obey(const void* cancellation) { this_thread_.cancellation = cancellation; }

  // What the handle stands for. Throws Misuse.
  template <class T>
  [[nodiscard]] T& use_even_if_cancelled(const T* handle) {
    handles::Slot& slot = handles::pin(T::kind, handle);
    pinned_.at(pins_++) = &slot;
    return static_cast<T&>(handles::resource_in(slot));
  }
  // Also throws Cancelled.
  template <class T>
  [[nodiscard]] T& use(const T* handle) {
    T& resource = use_even_if_cancelled(handle);
    throw_if_cancelled();
    return resource;
  }

  void throw_if_cancelled() {
    if (is_giving_up()) [[unlikely]] {
      throw Cancelled();
    }
  }
  [[nodiscard]] bool is_giving_up();
  // Whether is_giving_up() has said so.
  [[nodiscard]] bool gave_up() const { return gave_up_; }

  // Ends a closed resource, with only a moment's wait for the server.
  static void end(std::unique_ptr<Resource> resource) noexcept;

 private:
  struct Thread {
    Call* call;
    const void* cancellation;
  };

  static inline thread_local Thread this_thread_{};  // NOLINT(readability-identifier-naming)
  Thread& thread_ = this_thread_;  // Found once, since on Windows that costs a quarter of a read.
  Call* outer_;
  std::array<handles::Slot*, 2> pinned_{};
  std::size_t pins_ = 0;
  Time ending_by_ = never;
  bool gave_up_ = false;
};

// Makes a link's waits those of the present Call.
[[nodiscard]] std::unique_ptr<client::Link> for_calls(std::unique_ptr<client::Link> link);

// The boundary that every function of the interface runs inside. It calls `f(Call&)`.
template <class F>
strake_code guarded(F f) {
  Call call;
  try {
    f(call);
    return STRAKE_OK;
  } catch (const abi::__forced_unwind&) {
    throw;  // The thread is exiting. That is no exception, and to stop it would end the process.
  } catch (...) {
    return note_exception(call.gave_up());
  }
}

// Runs `f` as guarded() does, and puts what it returns at `place`, which is zero if it fails.
template <class T, class F>
strake_code give(T* place, F f) {
  return guarded([&](Call& call) {
    *not_null(place, "the place for the result") = {};
    *place = f(call);
  });
}

// The same, but `place` may be null.
template <class T, class F>
strake_code give_if_wanted(T* place, F f) {
  T unwanted{};
  return give(place != nullptr ? place : &unwanted, f);
}

// A handle for a new resource. It is cancelled along with `source`, if that is given.
template <class T>
[[nodiscard]] T* open_handle(std::unique_ptr<T> resource, const Resource* source,
                             Closer closer = Closer::user) {
  if (source != nullptr) resource->origin = source->origin;
  return static_cast<T*>(handles::open(T::kind, std::move(resource), closer));
}

}  // namespace strake::c
