#pragma once
#include "engine/writing/write_set.hpp"

namespace strake::client {

// A transaction's writes as they stood when a scan began. It costs nothing until they change. Must
// not outlive the WriteSet.
class Baseline {
 public:
  explicit Baseline(WriteSet& writes) : writes_(writes), moment_(writes.replaced_.keep_present()) {}
  Baseline(const Baseline&) = delete;
  Baseline& operator=(const Baseline&) = delete;
  ~Baseline() { stop(); }

  // For a scan that has reached its end.
  void stop() {
    if (moment_ != stopped) writes_.replaced_.forget(std::exchange(moment_, stopped));
  }

  // Whether the transaction has written or rolled back anything since, or this.
  [[nodiscard]] bool has_changed() const { return writes_.replaced_.changed_since(moment_); }
  [[nodiscard]] bool has_changed(PageId page) const {
    return writes_.replaced_.changed_since(moment_, page);
  }
  [[nodiscard]] bool has_changed(ObjectId id) const {
    return writes_.replaced_.at(moment_, id) != nullptr;
  }

  // Calls `read()`, during which the transaction reads as it would have then.
  template <class Read>
  auto as_it_was(Read read) const {
    struct Restore {
      WriteSet& writes;
      ~Restore() { writes.reading_at_.reset(); }
    } const restore{writes_};
    writes_.reading_at_ = moment_;
    return read();
  }

 private:
  static constexpr WriteSet::Moment stopped = ~WriteSet::Moment{0};  // Nothing changes after it.

  WriteSet& writes_;
  WriteSet::Moment moment_;
};

}  // namespace strake::client
