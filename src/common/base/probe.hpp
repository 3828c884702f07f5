#pragma once
#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>
#include <map>
#include <string_view>

namespace strake {

using Probes = std::map<std::string_view, std::atomic<std::uint64_t>>;

// Every probe in the program, with the number of times that it has run.
inline Probes& probes() {
  static auto* const all = new Probes;  // Never destroyed: threads may outlive main().
  return *all;
}

template <std::size_t size>
struct ProbeName {
  // NOLINTNEXTLINE(google-explicit-constructor): a literal is the template's argument.
  constexpr ProbeName(const char (&name)[size]) { std::ranges::copy(name, text.begin()); }
  std::array<char, size> text{};
};

template <ProbeName name>
inline std::atomic<std::uint64_t>* const probe_count = &probes()[name.text.data()];

// Marks a rare path, so that tests can tell that they reached it.
template <ProbeName name>
void probe() {
  probe_count<name>->fetch_add(1, std::memory_order_relaxed);
}

}  // namespace strake
