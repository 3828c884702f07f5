#include "counts/simulated_site.hpp"

#include <stdexcept>

#include "bench/run/relay.hpp"

namespace strake {
namespace {

sim::World* current = nullptr;  // NOLINT(cppcoreguidelines-avoid-non-const-global-variables)

}  // namespace

Database Database::connect(std::string_view url, Options options) {
  sim::Workstation& station = current->add_workstation(std::move(options.label));
  station.route.least_delay = station.route.most_delay =
      std::chrono::nanoseconds(std::stoll(std::string(url))) / 2;
  return current->connect(station,
                          {.cache_bytes = options.cache_bytes, .timeout = options.timeout});
}

namespace bench {

SimulatedSite::SimulatedSite() : world(1, {.store = {}}) {
  current = &world;
  world.server().start();
}

SimulatedSite::~SimulatedSite() { current = nullptr; }

class Relay::Loop {};

Relay::Relay(const std::string& /*url*/, Duration round_trip, std::size_t /*bytes_per_second*/)
    : url_(std::to_string(std::chrono::nanoseconds(round_trip).count())) {}

Relay::~Relay() = default;

// NOLINTNEXTLINE(readability-convert-member-functions-to-static): it stands in for the real one.
void Relay::silence(Clock::time_point /*from*/, Clock::time_point /*until*/) {
  throw std::logic_error("a simulated relay cannot go silent");
}

}  // namespace bench
}  // namespace strake
