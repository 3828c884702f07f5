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
// Ownership  Move-only. It frees its objects when it is destroyed or assigned to, and keeps the
//            connection open until then.
// Threads    One at a time.
// Failures   It is lost with its session. While a lost Claim lives, a commit on its connection that
//            would overwrite another's change to one of its objects throws ClaimLost. A later claim
//            of that object inherits this check, even if the lost Claim is then destroyed. Under
//            that claim, a save passes once the lost one has caused ClaimLost or said false to
//            held(), and the thread that took it, or that saves, has read the change.
//            Once it is released, or destroyed and not inherited, only earlier changes count, and a
//            save needs no new claim. Under one, any thread may then read what a save was refused
//            for. The connection's next commit to an object ends its check. Nothing here throws.
class Claim {
 public:
  Claim() = default;  // Holds nothing.
  Claim(Claim&& other) noexcept = default;
  Claim& operator=(Claim&& other) noexcept;
  ~Claim();

  // False for good once it has been released, moved from or lost. It asks the server unless that
  // has vouched for the session within half a second. If that answers nothing for the timeout, or
  // every answer takes over 5 s, the claim is lost. The timeout does not run while a slow link
  // carries what is ahead of the question, so this can wait for longer.
  [[nodiscard]] bool held() const;
  // Like destruction, it waits for the server. For a lost claim, it asks what has changed.
  void release() noexcept;

 private:
  friend class Database;
  Claim(std::shared_ptr<client::Client> client, std::uint64_t key);

  std::shared_ptr<client::Client> client_;
  std::uint64_t key_ = 0;
};

}  // namespace strake
