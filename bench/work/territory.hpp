#pragma once
#include <vector>

#include "bench/model/random.hpp"
#include "bench/model/shape.hpp"
#include "bench/work/itinerary.hpp"
#include "bench/work/zones.hpp"

namespace strake::bench {

// Where in the model each client works. Shared by threads.
class Territory {
 public:
  Territory(const Workload& workload, Shape shape);

  [[nodiscard]] const Workload& workload() const { return workload_; }
  [[nodiscard]] const Shape& shape() const { return shape_; }
  [[nodiscard]] const Itinerary& itinerary() const { return itinerary_; }
  [[nodiscard]] const Zones& zones() const { return zones_; }

  [[nodiscard]] std::uint32_t home_runs() const { return home_runs_; }
  // Where a client's home begins at a time, as a position for home_run(). A crew has one home.
  [[nodiscard]] std::uint64_t home(ClientNumber client, Duration at) const;
  // Positions go round and round the runs outside the catalogue.
  [[nodiscard]] RunNumber home_run(std::uint64_t home, std::uint32_t index) const {
    const std::uint64_t position = home + std::uint64_t{index} * neighbours_;
    return shape_.catalogue_runs() + static_cast<RunNumber>(position % yard_runs_);
  }
  // Itself, if it has none.
  [[nodiscard]] ClientNumber draw_teammate(ClientNumber engineer, Random& random) const;

  // The catalogue runs that a client uses, ascending.
  [[nodiscard]] std::vector<RunNumber> catalogue(ClientNumber client) const;
  // Catalogue runs that three engineers in four use, no two on a page. At least one.
  [[nodiscard]] std::vector<RunNumber> popular_runs() const;

  [[nodiscard]] RunNumber draw_top(std::uint32_t page, Random& random) const {
    return shape_.top(page * tops_per_page + tops_.draw(random));
  }
  [[nodiscard]] std::uint32_t draw_chain(Random& random) const { return chains_.draw(random); }

 private:
  // Shrinks an area of the standard model, for a smaller model or for more clients.
  [[nodiscard]] std::uint32_t area(std::uint32_t standard) const;
  [[nodiscard]] std::uint32_t home_size() const;

  Workload workload_;
  Shape shape_;
  Itinerary itinerary_;
  Zones zones_;
  std::uint32_t neighbours_;  // This many homes take turns along a stretch of runs.
  std::uint32_t yard_runs_;
  std::uint32_t home_runs_;
  Zipf pairs_;  // The catalogue is drawn two runs at a time.
  Zipf tops_{tops_per_page};
  Zipf chains_;
};

}  // namespace strake::bench
