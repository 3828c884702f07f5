#pragma once
#include <cstdint>
#include <memory>
#include <optional>
#include <string>

namespace strake::faults {

enum class Cut : std::uint8_t { none, to_server, to_client, both_ways };

// Carries connections to a loopback port, as a network that can fail. Any thread may call it.
class Relay {
 public:
  // Each connection carries at most `bytes_per_second` each way, `packet_bytes` at a time.
  explicit Relay(std::uint16_t server_port, std::optional<std::size_t> bytes_per_second = {},
                 std::size_t packet_bytes = 16384);
  Relay(const Relay&) = delete;
  Relay& operator=(const Relay&) = delete;
  ~Relay();

  // `url`, leading through this relay.
  [[nodiscard]] std::string divert(const std::string& url) const;

  // Holds back all that goes the way of the cut, the end of a connection too. Neither side is
  // told. As in TCP, it arrives late once the cut is over.
  void cut(Cut cut);
  // Closes every connection, and loses what was held back. Returns when that is done.
  void sever();

 private:
  class Pumps;
  std::unique_ptr<Pumps> pumps_;
};

}  // namespace strake::faults
