#pragma once
#include <cstdint>
#include <memory>

namespace strake {

namespace client {
class Client;
}

// Keeps other connections from writing some objects, across any number of transactions. Readers
// are not affected. Whoever runs into it gets Claimed at once, and learns who holds it.
//
// If the connection breaks, the claim is taken again by itself, provided that nobody else has
// changed any of its objects or holds a claim on one. Otherwise it is lost, and a write to any of
// them on this connection throws ClaimLost until it is released.
//
// Ownership  Move-only. It is released when destroyed, and keeps the connection open until then.
// Threads    One at a time.
// Failures   Nothing here throws.
class Claim {
 public:
  Claim() = default;  // Holds nothing.
  Claim(Claim&& other) noexcept = default;
  Claim& operator=(Claim&& other) noexcept;
  ~Claim();

  // Whether the server keeps others out now, and nobody else has changed the objects since they
  // were claimed. It asks the server unless it has heard from it in the last half second, and is
  // false while that is out of reach.
  [[nodiscard]] bool held() const;
  void release() noexcept;

 private:
  friend class Database;
  Claim(std::shared_ptr<client::Client> client, std::uint64_t key);

  std::shared_ptr<client::Client> client_;
  std::uint64_t key_ = 0;
};

}  // namespace strake
