#pragma once
#include <functional>
#include <map>
#include <string>
#include <vector>

namespace strake::bench {

struct PathOptions {
  std::string url;
  std::vector<std::string> groups;  // Empty is all.
  bool quick = false;               // Small inputs, once each: checks answers, measures little.
  std::string ifc_file;  // The model for the group `cad`, which does nothing without one.
};

// How long one path takes.
struct Timing {
  std::string name;
  std::string unit;
  std::size_t runs = 0;
  double units = 0;                         // In the median run.
  double seconds = 0;                       // Likewise.
  std::map<std::string, double> figures{};  // Whatever else it measured.
};

[[nodiscard]] std::vector<std::string> path_groups();

// Times the library's calls one kind at a time, on data that it creates and then drops. Throws
// WrongAnswer if one returns the wrong thing.
void time_paths(const PathOptions& options, const std::function<void(const Timing&)>& report);

}  // namespace strake::bench
