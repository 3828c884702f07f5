#pragma once
#include <span>

#include <boost/container_hash/hash.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include "history/events.hpp"

namespace strake::history {

inline std::size_t hash_value(const Key& key) {
  return boost::hash_value(std::pair(key.space, key.index));
}

// Every state that the database has been in. State N is the one after commit N.
class States {
 public:
  // Takes commits in ascending order.
  void apply(CommitNumber commit, std::span<const Operation> operations);

  // The first state, `from` or later, in which `read` gives what it gave.
  [[nodiscard]] std::optional<CommitNumber> next_match(const Operation& read,
                                                       CommitNumber from) const;

  [[nodiscard]] Value value_at(Key key, CommitNumber state) const;
  // The keys that the commits after `from`, up to `to`, wrote.
  [[nodiscard]] std::vector<Key> written_between(CommitNumber from, CommitNumber to) const;

  struct Fit {
    CommitNumber state = 0;
    const Operation* misfit = nullptr;  // A read that fits no state from `state` on.
    const Operation* newest = nullptr;  // The read that fits none before it, if any does.
  };
  // The first state, `from` or later, that all the reads among `operations` fit.
  [[nodiscard]] Fit fit(std::span<const Operation> operations, CommitNumber from) const;

 private:
  struct Version {
    CommitNumber commit;
    Value value;
  };
  boost::unordered_flat_map<Key, std::vector<Version>> versions_;
};

}  // namespace strake::history
