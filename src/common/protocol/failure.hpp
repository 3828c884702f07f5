#pragma once
#include <cstdint>
#include <string>
#include <string_view>

#include <strake/ids.hpp>

namespace strake::protocol {

// An error as data. Each cause is thrown as the public error of the same name, and one that a later
// release has added as a plain Error. Its fields never change, so any release can read a refusal.
struct Failure {
  static constexpr bool fixed_layout = true;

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
    settled,      // Unavailable, and the transaction id can never commit.
    not_primary,  // Unavailable: this member of a cluster does not serve.
    leaving,      // Unavailable: the primary is handing over, and awaits the client's Goodbye.
    moving,       // No failure: the session goes on, but the primary is about to hand over.
    claim_lost,
    already_exists,
    trail_gap,
  };

  Cause cause = Cause::misuse;
  std::string message;
  ObjectId object{};
  // Of the claim. From a member that does not serve, the HOST:PORT to try, if any. With a gap in
  // the trail, the position from which to go on.
  std::string holder;

  [[noreturn]] void raise() const;
};

using Cause = Failure::Cause;

// Ends the message of a conflict that a claim on its object would have prevented.
inline constexpr std::string_view advice_to_claim = ", or claim the object first";

[[nodiscard]] Failure lost_to_adoption(ObjectId id);
// The rerun reads the object and writes the sum.
[[nodiscard]] Failure lost_add(ObjectId id);
// For all else that a connection which prefers a standby is asked to do.
[[nodiscard]] Failure only_reads();
// For a request, or a part of one, that only a later release knows.
[[nodiscard]] Failure unknown_request();

}  // namespace strake::protocol
