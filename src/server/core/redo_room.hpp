#pragma once

#include "core/settings.hpp"
#include "core/shares.hpp"
#include "core/upload_queue.hpp"

namespace strake::core {

// The memory for redo on its way to the log. Large commits queue for one part of it, and the rest
// share the other, so neither kind can shut the other out.
struct RedoRoom {
  // Gives back all that a transaction has here when it is destroyed.
  class Ticket {
   public:
    Ticket(RedoRoom& room, std::uint64_t transaction) : room_(room), transaction_(transaction) {}
    Ticket(const Ticket&) = delete;
    Ticket& operator=(const Ticket&) = delete;
    // NOLINTNEXTLINE(bugprone-exception-escape): its look-ups throw only if the tables are broken.
    ~Ticket() {
      room_.large.remove(transaction_);
      room_.small.remove(transaction_);
    }

   private:
    RedoRoom& room_;
    std::uint64_t transaction_;
  };

  explicit RedoRoom(const Settings& settings)
      : large(settings.large_redo_bytes), small(settings.small_redo_bytes) {}

  UploadQueue large;
  Shares small;  // Until they enter the log, whose own queue is bounded.
};

}  // namespace strake::core
