#pragma once
#include <optional>
#include <vector>

#include <boost/asio/ip/tcp.hpp>

#include "net/url.hpp"

namespace strake::net {

using Endpoints = std::vector<boost::asio::ip::tcp::endpoint>;

// For a process that calls the same few hosts again and again. It never waits: it gives what the
// name last led to, or nothing while the first lookup is under way, and has the name looked up
// afresh. Each name has a thread of its own for that, so a slow one delays no other.
//
// This machine's own addresses come last. A private bridge has the same address on every machine,
// so another's name may list it, and the system would put it first.
//
// Throws boost::system::system_error if lookups have only ever failed. Thread-safe.
[[nodiscard]] std::optional<Endpoints> last_endpoints_of(const Address& address);

}  // namespace strake::net
