#include "protocol/failure.hpp"

#include <fmt/format.h>
#include <strake/errors.hpp>
#include <strake/trail.hpp>

#include "protocol/release.hpp"

namespace strake::protocol {

void Failure::raise() const {
  switch (cause) {
    case Cause::conflict: throw Conflict(message, object);
    case Cause::claimed: throw Claimed(message, object, holder);
    case Cause::claim_lost: throw ClaimLost(message, object);
    case Cause::settled:
    case Cause::not_primary:
    case Cause::leaving:
    case Cause::moving:
    case Cause::unavailable: throw Unavailable(message);
    case Cause::snapshot_expired: throw SnapshotExpired(message);
    case Cause::not_found: throw NotFound(message, object);
    case Cause::already_exists: throw AlreadyExists(message);
    case Cause::limit_exceeded: throw LimitExceeded(message);
    case Cause::storage_full: throw StorageFull(message);
    case Cause::corrupt: throw Corrupt(message);
    case Cause::denied: throw Denied(message);
    case Cause::history_discarded: throw HistoryDiscarded(message);
    case Cause::trail_gap: throw TrailGap(message, TrailPosition::parse(holder));
    case Cause::misuse: throw Misuse(message);
  }
  throw Error(message);
}

Failure lost_to_adoption(ObjectId id) {
  return {Cause::conflict,
          fmt::format("another transaction gave id {} to create_at meanwhile; run this one again",
                      fmt::underlying(id)),
          id};
}

Failure lost_add(ObjectId id) {
  return {Cause::conflict,
          fmt::format("object {} could not be added to without reading it; run this again",
                      fmt::underlying(id)),
          id};
}

Failure only_reads() {
  return {Cause::misuse,
          "a connection that prefers a standby only has views, and shares none; use an ordinary "
          "connection for this"};
}

Failure unknown_request() {
  return {Cause::misuse,
          fmt::format("the server is of release {}, which does not know all of this request and "
                      "has done none of it; upgrade the server",
                      Release::own().name)};
}

}  // namespace strake::protocol
