#include "api/c/errors.hpp"

#include <array>
#include <tuple>

#include <fmt/core.h>
#include <strake/trail.hpp>

#include "api/c/arguments.hpp"

namespace strake::c {
namespace {

// It allocates nothing and has no destructor, so it works without memory and while a thread exits.
struct Failure {
  strake_code code = STRAKE_OK;
  bool retryable = false;
  ObjectId object{};
  std::array<char, 2048> message{};
  std::array<char, 512> holder{};
  strake_txn_id txn_id{};
  std::array<char, 64> position{};
};

thread_local Failure last_failure;
thread_local std::uint64_t failure_count = 0;

struct CallbackFailed : std::exception {
  explicit CallbackFailed(const Failure& why) : failure(why) {}
  Failure failure;
};

Failure failure_of(strake_code code, const char* message) {
  Failure failure{.code = code};
  copy_text(message, failure.message);
  return failure;
}

template <class Kind>
bool describe_as(strake_code code, const Error& error, Failure& failure) {
  const auto* exact = dynamic_cast<const Kind*>(&error);
  if (exact == nullptr) return false;
  failure.code = code;
  if constexpr (requires { exact->object(); }) failure.object = exact->object();
  if constexpr (requires { exact->holder(); }) copy_text(exact->holder(), failure.holder);
  if constexpr (requires { exact->id(); }) failure.txn_id = to_c(exact->id());
  if constexpr (requires { exact->next(); }) copy_text(exact->next().to_string(), failure.position);
  return true;
}

Failure failure_of(const Error& error) {
  Failure failure = failure_of(STRAKE_OTHER_ERROR, error.what());
  failure.retryable = error.retryable();
  std::ignore = describe_as<NotFound>(STRAKE_NOT_FOUND, error, failure) ||
                describe_as<AlreadyExists>(STRAKE_ALREADY_EXISTS, error, failure) ||
                describe_as<Conflict>(STRAKE_CONFLICT, error, failure) ||
                describe_as<Claimed>(STRAKE_CLAIMED, error, failure) ||
                describe_as<ClaimLost>(STRAKE_CLAIM_LOST, error, failure) ||
                describe_as<Unavailable>(STRAKE_UNAVAILABLE, error, failure) ||
                describe_as<OutcomeUnknown>(STRAKE_OUTCOME_UNKNOWN, error, failure) ||
                describe_as<SnapshotExpired>(STRAKE_SNAPSHOT_EXPIRED, error, failure) ||
                describe_as<LimitExceeded>(STRAKE_LIMIT_EXCEEDED, error, failure) ||
                describe_as<StorageFull>(STRAKE_STORAGE_FULL, error, failure) ||
                describe_as<Corrupt>(STRAKE_CORRUPT, error, failure) ||
                describe_as<Denied>(STRAKE_DENIED, error, failure) ||
                describe_as<HistoryDiscarded>(STRAKE_HISTORY_DISCARDED, error, failure) ||
                describe_as<TrailGap>(STRAKE_TRAIL_GAP, error, failure) ||
                describe_as<Misuse>(STRAKE_MISUSE, error, failure);
  return failure;
}

Failure current_failure(bool gave_up) {
  constexpr const char* cancelled =
      "the call was cancelled: its handle, its database or the cancellation that this thread obeys "
      "has been closed";
  try {
    throw;
  } catch (const Error& error) {
    return gave_up && error.retryable() ? failure_of(STRAKE_CANCELLED, cancelled)
                                        : failure_of(error);
  } catch (const Cancelled&) {
    return failure_of(STRAKE_CANCELLED, cancelled);
  } catch (const CallbackFailed& failed) {
    return failed.failure;
  } catch (const std::bad_alloc&) {
    return failure_of(STRAKE_NO_MEMORY, "this process can have no more memory: free some");
  } catch (const std::exception& error) {
    return failure_of(STRAKE_OTHER_ERROR, error.what());
  } catch (...) {
    return failure_of(STRAKE_OTHER_ERROR, "a callback threw: make it return a code instead");
  }
}

}  // namespace

strake_code note_exception(bool gave_up) noexcept {
  ++failure_count;
  try {
    last_failure = current_failure(gave_up);
  } catch (const std::bad_alloc&) {
    last_failure = current_failure(gave_up);
  }
  return last_failure.code;
}

std::uint64_t failures() { return failure_count; }

void throw_code(strake_code code, std::uint64_t failures_before, bool is_update) {
  const bool has_details = failure_count != failures_before && last_failure.code == code;
  if (is_update && code == STRAKE_OUTCOME_UNKNOWN &&
      (!has_details || last_failure.txn_id.text[0] == '\0')) {
    throw Misuse(
        "this update saved nothing, but a transaction within its function may have committed: ask "
        "for that one's outcome on the thread that ran it");
  }
  if (!has_details) {
    throw CallbackFailed(failure_of(code, fmt::format("the callback returned {}", code).c_str()));
  }
  // The loop that reruns a transaction knows these by their types.
  const char* message = last_failure.message.data();
  switch (code) {
    case STRAKE_CONFLICT: throw Conflict(message, last_failure.object);
    case STRAKE_NOT_FOUND: throw NotFound(message, last_failure.object);
    case STRAKE_OUTCOME_UNKNOWN:
      if (last_failure.txn_id.text[0] == '\0') break;  // An inner callback made the code up.
      throw OutcomeUnknown(message, TransactionId::parse(last_failure.txn_id.text));
    case STRAKE_UNAVAILABLE: throw Unavailable(message);
    case STRAKE_SNAPSHOT_EXPIRED: throw SnapshotExpired(message);
    default: break;
  }
  throw CallbackFailed(last_failure);
}

}  // namespace strake::c

const strake_error* strake_last_error() {
  static thread_local strake_error error;
  const auto& failure = strake::c::last_failure;
  error = {.code = failure.code,
           .retryable = failure.retryable ? 1 : 0,
           .message = failure.message.data(),
           .object = static_cast<strake_object_id>(failure.object),
           .holder = failure.holder.data(),
           .txn_id = failure.txn_id.text,
           .position = failure.position.data()};
  return &error;
}
