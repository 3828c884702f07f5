#pragma once
#include "model/page.hpp"

namespace strake {

// One commit's change to one page, or the version that it made.
struct PageChange {
  PageId page = 0;
  CommitNumber commit = 0;
};

// A page as one commit left it. It is the same on every member of a cluster.
struct PageVersion {
  PageId page = 0;
  CommitNumber commit = 0;
  bool aside = false;  // Then it is what the commit set aside.

  auto operator<=>(const PageVersion&) const = default;
};

// One member's answer to another that has asked for a version of a page.
struct PageCopy {
  // From the least useful to the most.
  enum class Result : std::uint8_t {
    damaged,
    replaced,  // Only later versions are kept.
    not_yet,
    whole,
  };
  PageVersion version;
  Result result = Result::damaged;
  Page page;
};

}  // namespace strake
