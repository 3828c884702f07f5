#pragma once
#include <malloc.h>

namespace strake::sim {

// While one exists, freed memory is overwritten. So a read of it shows even without a sanitizer.
class Scrubbing {
 public:
  Scrubbing() { fill_with(0xa5); }
  Scrubbing(const Scrubbing&) = delete;
  Scrubbing& operator=(const Scrubbing&) = delete;
  ~Scrubbing() { fill_with(0); }

 private:
  // NOLINTNEXTLINE(concurrency-mt-unsafe): the simulator has one thread.
  static void fill_with(int byte) { mallopt(M_PERTURB, byte); }
};

}  // namespace strake::sim
