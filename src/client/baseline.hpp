#pragma once
#include "client/write_set.hpp"

namespace strake::client {

// A transaction's writes as they stood when a scan began. It costs nothing until they change, and
// then keeps what each object's first change replaced. Must not outlive the WriteSet.
class Baseline {
 public:
  explicit Baseline(WriteSet& writes) : writes_(writes) { writes_.baselines_.push_back(this); }
  Baseline(const Baseline&) = delete;
  Baseline& operator=(const Baseline&) = delete;
  ~Baseline() { stop(); }

  // For a scan that has reached its end.
  void stop() {
    std::erase(writes_.baselines_, this);
    replaced_.clear();
  }

  // Whether the transaction has written or rolled back anything since, or this.
  [[nodiscard]] bool has_changed() const { return !replaced_.empty(); }
  [[nodiscard]] bool has_changed(PageId page) const { return replaced_.contains(page); }
  [[nodiscard]] bool has_changed(ObjectId id) const { return replaced(id) != nullptr; }

  // Calls `read()`, during which the transaction reads as it would have then.
  template <class Read>
  auto as_it_was(Read read) const {
    struct Restore {
      WriteSet& writes;
      ~Restore() { writes.reading_at_ = nullptr; }
    } const restore{writes_};
    writes_.reading_at_ = this;
    return read();
  }

 private:
  friend class WriteSet;
  using Replaced = std::optional<WriteSet::Write>;  // Nothing if it was the committed version.

  [[nodiscard]] const Replaced* replaced(ObjectId id) const {
    const auto* page = find_in(replaced_, page_of(id));
    return page != nullptr ? find_in(*page, serial_of(id)) : nullptr;
  }

  WriteSet& writes_;
  HashMap<PageId, HashMap<Serial, Replaced>> replaced_;
};

}  // namespace strake::client
