#pragma once
#include <memory>
#include <string>

#include "client/link.hpp"
#include "protocol/requests.hpp"

namespace strake::client {

struct Settings {
  std::string account;
  std::string secret;
  std::string label;
  std::size_t cache_bytes = 0;
  Duration timeout{};  // For each wait.
};

struct Counters {
  std::uint64_t page_hits = 0;    // A transaction's first use of a page, served by the cache.
  std::uint64_t page_misses = 0;  // Pages asked of the server, if only to confirm or lock them.
  std::uint64_t messages_sent = 0;
  std::uint64_t messages_received = 0;
  std::uint64_t bytes_received = 0;
  std::uint64_t callbacks = 0;
  std::uint64_t sessions = 0;
  std::uint64_t cached_bytes = 0;
};

// One connection and one page cache, shared by threads. It reconnects by itself. Calls block for
// at most the timeout each time they wait, and throw the public errors.
class Client {
 public:
  // Waits for the first session. Throws Denied or Unavailable.
  Client(std::unique_ptr<Link> link, Settings settings);
  ~Client();

  // Valid while the present session lasts.
  [[nodiscard]] TransactionId new_transaction_id();
  [[nodiscard]] Verdict outcome(const TransactionId& id);
  [[nodiscard]] std::string status_json();

  [[nodiscard]] protocol::Key claim(std::span<const ObjectId> objects, const std::string& label);
  // False once the claim's session has ended.
  [[nodiscard]] bool holds(protocol::Key claim);
  void release(protocol::Key claim);

  [[nodiscard]] Counters counters();
  [[nodiscard]] Duration timeout() const;
  [[nodiscard]] Time now();
  // Waits a random time that grows with `retries`.
  void back_off(unsigned retries);
};

}  // namespace strake::client
