#pragma once
#include <cstdint>
#include <exception>

#include <strake/strake.h>

// From exceptions to codes, and back again across a callback.
namespace strake::c {

struct Cancelled : std::exception {};

// Makes the exception that is being handled this thread's last error, and returns its code. In a
// call that `gave_up`, an error that asks for another try is the cancellation's doing.
strake_code note_exception(bool gave_up) noexcept;

// The two halves of call_back(). The first counts this thread's failures.
[[nodiscard]] std::uint64_t failures();
[[noreturn]] void throw_code(strake_code code, std::uint64_t failures_before, bool is_update);

// Calls a user's function. Unless that returns STRAKE_OK, throws what guarded() turns back into its
// code. If a call inside the function failed with that code, the details are that call's. But an
// update never passes on a doubt, which its caller would take to be about the update.
template <class Argument>
void call_back(strake_code (*function)(Argument*, void*), Argument* argument, void* context,
               bool is_update) {
  const std::uint64_t before = failures();
  if (const strake_code code = function(argument, context); code != STRAKE_OK) {
    throw_code(code, before, is_update);
  }
}

}  // namespace strake::c
