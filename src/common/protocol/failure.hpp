#pragma once
#include <cstdint>
#include <string>

#include <strake/ids.hpp>

namespace strake::protocol {

// An error as data. Each cause is thrown as the public error of the same name.
struct Failure {
  enum class Cause : std::uint8_t {
    conflict,
    claimed,
    unavailable,
    snapshot_expired,
    not_found,
    limit_exceeded,
    storage_full,
    corrupt,
    denied,
    history_discarded,
    misuse,
    settled,  // Unavailable, and the transaction id can never commit.
    claim_lost,
    dismissed,    // Unavailable: the server ends the session to be rid of what it holds.
    not_primary,  // Unavailable: this member of a cluster refuses the Hello.
    leaving,      // Unavailable: the server is handing over, and awaits the client's Goodbye.
    already_exists,
    moving,  // No failure: the session goes on, but the server is about to hand over.
  };

  Cause cause = Cause::misuse;
  std::string message;
  ObjectId object{};
  // Of the claim. With `not_primary`, `moving` or `leaving`: the HOST:PORT to try, if known.
  std::string holder;

  [[noreturn]] void raise() const;
};

using Cause = Failure::Cause;

[[nodiscard]] Failure lost_to_adoption(ObjectId id);
[[nodiscard]] Failure lost_add(ObjectId id, std::string_view why);
[[nodiscard]] Failure lost_claim(ObjectId id, std::string_view why);

}  // namespace strake::protocol
