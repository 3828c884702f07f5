#pragma once
#include <cxxabi.h>

#include <cstdint>

#include <strake/strake.h>

// From exceptions to codes, and back again across a callback.
namespace strake::c {

// Makes the exception that is being handled this thread's last error, and returns its code.
strake_code note_exception() noexcept;

// The boundary that every function of the interface runs inside.
template <class F>
strake_code guarded(F f) {
  try {
    f();
    return STRAKE_OK;
  } catch (const abi::__forced_unwind&) {
    throw;  // The thread is exiting. That is no exception, and to stop it would end the process.
  } catch (...) {
    return note_exception();
  }
}

// The two halves of call_back(). The first counts this thread's failures.
[[nodiscard]] std::uint64_t failures();
[[noreturn]] void throw_code(strake_code code, std::uint64_t failures_before);

// Calls a user's function. Unless that returns STRAKE_OK, throws what guarded() turns back into its
// code. If a call inside the function failed with that code, the details are that call's.
template <class Argument>
void call_back(strake_code (*function)(Argument*, void*), Argument* argument, void* context) {
  const std::uint64_t before = failures();
  if (const strake_code code = function(argument, context); code != STRAKE_OK)
    throw_code(code, before);
}

}  // namespace strake::c
