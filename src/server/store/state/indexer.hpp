#pragma once
#include "store/log/reassembler.hpp"
#include "store/pages/page_limit.hpp"
#include "store/state/backlog.hpp"

namespace strake::storage {

// Enters a group's redo into the page index. It gathers the changes of all the group's commits
// first, so that their memory misses overlap. For one thread at a time.
class Indexer {
 public:
  Indexer(PageIndex& index, PageBuilder& builder, PageLimit& page_limit)
      : index_(index), builder_(builder), page_limit_(page_limit) {}

  // In the order of commits. The changes are listed in `entry` at once, and indexed by flush().
  void add(const Reassembled::Part& part, CommitNumber commit, Backlog::Entry& entry);
  // As in Contents::apply().
  void flush(Backlog::Entry& entry, bool serving, bool admitted);

 private:
  struct Pending {
    std::size_t part;
    CommitNumber commit;
    const PageRedo* redo;
  };

  void index(std::span<const Pending> changes, Backlog::Entry& entry, bool serving, bool admitted);

  PageIndex& index_;
  PageBuilder& builder_;
  PageLimit& page_limit_;
  std::vector<Reassembled::Part> parts_;
  std::vector<Pending> pending_;
};

}  // namespace strake::storage
