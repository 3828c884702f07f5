#pragma once
#include <cstdint>

#include <boost/icl/interval_set.hpp>

namespace strake::core {

// The ordinals of one session's transaction ids that are in the log. Each is nearly always the one
// after the last, and then costs no look at the rest.
class LoggedSequences {
 public:
  [[nodiscard]] bool contains(std::uint64_t ordinal) const {
    return ordinal < end_ && (ordinal >= first_ || boost::icl::contains(lower_, ordinal));
  }

  void add(std::uint64_t ordinal) {
    if (ordinal < end_) {
      lower_.add(ordinal);
      return;
    }
    if (ordinal > end_) {
      lower_.add(boost::icl::interval<std::uint64_t>::right_open(first_, end_));
      first_ = ordinal;
    }
    end_ = ordinal + 1;
  }

  [[nodiscard]] std::size_t runs() const { return lower_.iterative_size() + (end_ > 0 ? 1 : 0); }

 private:
  std::uint64_t first_ = 0;  // The highest run.
  std::uint64_t end_ = 0;
  boost::icl::interval_set<std::uint64_t> lower_;
};

}  // namespace strake::core
