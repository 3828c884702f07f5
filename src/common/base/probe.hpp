#pragma once
#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>
#include <map>
#include <string_view>

namespace strake {

using Probes = std::map<std::string_view, std::atomic<std::uint64_t>>;

inline Probes& probe_registry() {
  static auto* const all = new Probes;  // Never destroyed: threads may outlive main().
  return *all;
}

// Only tests count probes, since all threads would write the same cache lines.
inline std::atomic<bool> probes_are_counted = false;

// Every probe in the program, with the number of times that it has run since this was first called.
inline const Probes& probes() {
  probes_are_counted = true;
  return probe_registry();
}

template <std::size_t size>
struct ProbeName {
  // NOLINTNEXTLINE(google-explicit-constructor): a literal is the template's argument.
  constexpr ProbeName(const char (&name)[size]) { std::ranges::copy(name, text.begin()); }
  std::array<char, size> text{};
};

template <ProbeName name>
inline std::atomic<std::uint64_t>* const probe_count = &probe_registry()[name.text.data()];

// Marks a rare path, so that tests can tell that they reached it.
template <ProbeName name>
void probe() {
  if (probes_are_counted.load(std::memory_order_relaxed)) [[unlikely]] {
    probe_count<name>->fetch_add(1, std::memory_order_relaxed);
  }
}

}  // namespace strake
