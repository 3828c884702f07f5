#pragma once
#include <boost/container/static_vector.hpp>

#include "base/buffer.hpp"

namespace strake {

// Collects scattered memory, and prefetches it all together.
//
// A prefetch holds up the processor until its address has been translated, which in a virtual
// machine takes longer than the memory does. Translations overlap only if their prefetches are
// within a few hundred instructions of each other (journal/340).
class Warmer {
 public:
  Warmer() = default;
  Warmer(const Warmer&) = delete;
  Warmer& operator=(const Warmer&) = delete;
  ~Warmer() { start(); }

  // The bytes are not read, so they may have gone by then.
  void add(Bytes bytes) {
    if (bytes.empty()) return;
    if (places_.size() == most) start();
    places_.push_back(bytes);
  }
  void start() {
    for (const Bytes place : places_) warm(place, 1);
    for (const Bytes place : places_) warm(place);
    places_.clear();
  }

 private:
  static constexpr std::size_t most = 64;

  boost::container::static_vector<Bytes, most> places_;
};

}  // namespace strake
