#pragma once
#include <algorithm>
#include <cstdint>
#include <numeric>
#include <stdexcept>
#include <vector>

namespace strake::bench {

// Each is named after a profile that runs on it. One database can hold them all.
enum class Model : std::uint8_t { yard, share, roam, spatial, keys, tangle, refit, reissue };
[[nodiscard]] const char* name_of(Model model);

// In the model of `share`, this many consecutive runs have their objects interleaved.
inline constexpr std::uint32_t interleaved_runs = 8;

// A run is an assembly and its parts, stored side by side. Runs are numbered: first the
// catalogue, then the rest of the vessel, and last the top assemblies, which have no parts.
using RunNumber = std::uint32_t;
inline constexpr std::uint32_t run_objects = 20;
inline constexpr std::uint32_t run_parts = run_objects - 1;

// Only the first page of top assemblies is used, unless the hot set moves.
inline constexpr std::uint32_t tops_per_page = 40;
inline constexpr std::uint32_t top_pages = 8;

// The tree of `spatial` has this many levels, and the chains of `tangle` these lengths.
inline constexpr std::uint32_t tree_levels = 6;
inline constexpr std::uint32_t shortest_chain = 50;
inline constexpr std::uint32_t longest_chain = 100;
inline constexpr std::uint32_t links_in_two_chains = shortest_chain + longest_chain;

// The runs after the catalogue are divided into zones. In `refit` each zone has spools too.
inline constexpr std::uint32_t zone_runs = 200;
inline constexpr std::uint32_t spools_per_zone = 8;

inline constexpr std::uint64_t smallest_model = 10'000;
inline constexpr std::uint64_t standard_model = 20'000'000;
inline constexpr std::uint64_t largest_model = 4'000'000'000;

// A block is a stretch of runs, kept in a file of its own.
struct Block {
  std::uint32_t number = 0;
  RunNumber first = 0;
  std::uint32_t runs = 0;
};

// The layout of a model, which follows from its size alone.
class Shape {
 public:
  explicit Shape(std::uint64_t objects)
      : runs_(static_cast<std::uint32_t>(objects / run_objects)),
        block_runs_(std::clamp(runs_ / 250, 100U, 4000U)) {}

  [[nodiscard]] std::uint64_t objects() const { return std::uint64_t{runs_} * run_objects; }
  // Without the top assemblies.
  [[nodiscard]] std::uint32_t runs() const { return runs_; }

  // Shrinks a quantity of the standard model in proportion.
  [[nodiscard]] std::uint32_t scaled(std::uint32_t standard) const {
    return static_cast<std::uint32_t>(standard * std::min(objects(), standard_model) /
                                      standard_model);
  }
  [[nodiscard]] std::uint32_t catalogue_runs() const { return scaled(800'000 / run_objects); }

  // In the model of `tangle`, this many runs after the catalogue each have a chain's link beside
  // them. That is where the crews' homes are.
  [[nodiscard]] std::uint32_t links() const { return chains() / 2 * links_in_two_chains; }
  [[nodiscard]] std::uint32_t chains() const { return 2 * std::max(scaled(1280), 1U); }

  [[nodiscard]] std::uint32_t zones() const { return (runs_ - catalogue_runs()) / zone_runs; }
  [[nodiscard]] std::uint32_t spools() const { return zones() * spools_per_zone; }

  [[nodiscard]] RunNumber top(std::uint32_t index) const { return runs_ + index; }
  [[nodiscard]] std::vector<RunNumber> tops() const {
    std::vector<RunNumber> all(top_pages * tops_per_page);
    std::iota(all.begin(), all.end(), top(0));
    return all;
  }
  [[nodiscard]] bool is_top(RunNumber run) const { return run >= runs_; }
  // Neither in the catalogue nor a top assembly.
  [[nodiscard]] bool is_in_yard(RunNumber run) const {
    return run >= catalogue_runs() && !is_top(run);
  }

  [[nodiscard]] std::uint32_t blocks() const { return (runs_ + block_runs_ - 1) / block_runs_; }
  [[nodiscard]] std::uint32_t block_of(RunNumber run) const { return run / block_runs_; }
  [[nodiscard]] Block block(std::uint32_t number) const {
    const RunNumber first = number * block_runs_;
    return {number, first, std::min(block_runs_, runs_ - first)};
  }

 private:
  std::uint32_t runs_;
  std::uint32_t block_runs_;
};

[[nodiscard]] std::runtime_error no_model(Model model);
// Throws std::runtime_error unless the two are the same size.
void require_size(const Shape& loaded, const Shape& wanted);

}  // namespace strake::bench
