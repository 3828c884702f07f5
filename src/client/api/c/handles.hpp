#pragma once
#include <memory>

// A handle is a slot's number and a serial, dressed as a pointer and never dereferenced. So one
// that has been closed is known for what it is, even once its slot serves another.
//
// Each kind of handle is defined as the struct that it stands for, with a `static constexpr Kind
// kind`. All of this is thread-safe, and throws Misuse for a handle that is not open.
namespace strake::c {

// Kinds are told apart by their addresses.
struct Kind {
  const char* name;
};

// Who ends a handle: the user, or the library, which has only lent it to a callback.
enum class Closer { user, library };

namespace handles {

// Throws LimitExceeded if too many are open.
[[nodiscard]] void* open(const Kind& kind, std::shared_ptr<void> object, Closer closer);
[[nodiscard]] void* find(const Kind& kind, const void* handle);
[[nodiscard]] std::shared_ptr<void> hold(const Kind& kind, const void* handle);
void close(const void* handle, Closer closer);

}  // namespace handles

template <class T, class... Parts>
[[nodiscard]] T* open_handle(Parts&&... parts) {
  auto object = std::make_shared<T>(std::forward<Parts>(parts)...);
  return static_cast<T*>(handles::open(T::kind, std::move(object), Closer::user));
}

// What the handle stands for. It takes no lock, so no other thread may close the handle meanwhile.
template <class T>
[[nodiscard]] T& find(T* handle) {
  return *static_cast<T*>(handles::find(T::kind, handle));
}

// The same, kept alive even if the handle is closed.
template <class T>
[[nodiscard]] std::shared_ptr<T> hold(T* handle) {
  return std::static_pointer_cast<T>(handles::hold(T::kind, handle));
}

}  // namespace strake::c
