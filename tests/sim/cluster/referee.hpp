#pragma once
#include <map>

#include "sim/scheduler.hpp"
#include "store/replica/replica.hpp"

namespace strake::sim {

// Watches all members at once, and so sees a breach even when no client happens to be hurt by it.
class Referee {
 public:
  Referee(Scheduler& scheduler, Duration read_lease)
      : scheduler_(scheduler), read_lease_(read_lease) {}

  // Whatever any member has made visible is never lost or replaced.
  void on_visible(const std::string& member, Store& store);
  // A primary has all of that, and begins only after every earlier read lease has ended.
  void on_serving(const std::string& member, Term term, Store& store);
  // The primary of `term` is, or was `ago`, willing to answer and to grant a read lease.
  // `client` tells one session from another.
  void on_willing(const std::string& member, Term term, const void* client, Duration ago = {});
  void on_goodbye(Term term, const void* client) { last_willing_[term].erase(client); }
  void complain(const std::string& text);

  std::vector<std::string> breaches;

 private:
  Scheduler& scheduler_;
  const Duration read_lease_;
  // The states that have been visible, by history and log address.
  std::map<std::uint64_t, std::map<std::uint64_t, StateId>> visible_;
  std::map<std::string, LogPoint> last_seen_;                     // By member.
  std::map<Term, std::map<const void*, Duration>> last_willing_;  // By term.
  Term newest_served_;
};

}  // namespace strake::sim
