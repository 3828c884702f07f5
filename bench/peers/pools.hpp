#pragma once
#include <deque>
#include <future>

#include "bench/peers/peer.hpp"

namespace strake::bench {

// The connections to a peer on which the clients of a process take turns.
class Pools {
 public:
  Pools(const std::string& url, Dial dial);

  // Calls `attempt` with a connection until it returns true.
  void transact(Connection::Purpose purpose, const std::function<bool(Session&)>& attempt);
  // A connection that is not pooled.
  [[nodiscard]] std::unique_ptr<Session> dial(Connection::Purpose purpose) const {
    return dial_(address_, purpose);
  }

 private:
  // Lends connections, first come first served, since overtaking would lengthen the longest waits.
  class Pool {
   public:
    using Loan = std::unique_ptr<Session>;  // Null stands for leave to make a new connection.

    explicit Pool(std::size_t size) : idle_(size) {}

    Loan take() {
      std::unique_lock lock(mutex_);
      if (idle_.empty()) {
        auto turn = waiting_.emplace_back().get_future();
        lock.unlock();
        return turn.get();
      }
      Loan loan = std::move(idle_.front());
      idle_.pop_front();
      return loan;
    }

    void give_back(Loan loan) {
      const std::scoped_lock lock(mutex_);
      if (waiting_.empty()) {
        idle_.push_back(std::move(loan));
      } else {
        waiting_.front().set_value(std::move(loan));
        waiting_.pop_front();
      }
    }

   private:
    std::mutex mutex_;
    std::deque<Loan> idle_;
    std::deque<std::promise<Loan>> waiting_;
  };

  Address address_;
  Dial dial_;
  Pool views_;
  Pool edits_;
  Pool tours_{8};
};

}  // namespace strake::bench
