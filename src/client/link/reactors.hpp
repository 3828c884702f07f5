#pragma once
#include <boost/asio/io_context.hpp>

#include "link/lookups.hpp"
#include "link/socket_watcher.hpp"
#include "link/ticker.hpp"
#include "net/tls.hpp"

namespace strake::net {

// A thread that serves many links, and what they share.
struct Reactor {
  boost::asio::io_context context{1};
  SocketWatcher socket_watcher{context};
  Ticker ticker{context};
  Lookups lookups{context};
  TlsContext tls = TlsContext::client();
};

// One of the process's few reactors, in turn. They start as they are needed and are never
// destroyed, so that a link works during static destruction. A forked child gets its own.
// Throws what the system does if not even one can start.
[[nodiscard]] Reactor& next_reactor();

}  // namespace strake::net
