#include "bench/measure/histogram.hpp"

#include <bit>
#include <cmath>
#include <map>

#include <nlohmann/json.hpp>

namespace strake::bench {
namespace {

// A bucket is a count of nanoseconds as a small floating-point number.
constexpr unsigned mantissa_bits = 5;

std::size_t bucket_of(std::uint64_t nanoseconds) {
  const std::size_t shift = std::bit_width(nanoseconds >> (mantissa_bits + 1));
  return (shift << mantissa_bits) + (nanoseconds >> shift);
}

std::uint64_t largest_in(std::size_t bucket) {
  const std::size_t shift = std::max<std::size_t>(bucket >> mantissa_bits, 1) - 1;
  return ((bucket - (shift << mantissa_bits) + 1) << shift) - 1;
}

}  // namespace

void Histogram::record(Duration wait) {
  const auto nanoseconds = static_cast<std::uint64_t>(std::max(wait, Duration{}).count());
  buckets_[std::min(bucket_of(nanoseconds), buckets_.size() - 1)].add();
  max_.raise_to(nanoseconds);
}

Json Histogram::counts() const {
  Json buckets = Json::object();
  for (std::size_t i = 0; i < buckets_.size(); ++i) {
    if (const std::uint64_t count = buckets_[i].get()) buckets[std::to_string(i)] = count;
  }
  return {{"buckets", std::move(buckets)}, {"max", max_.get()}};
}

std::uint64_t total(const Json& histogram) {
  std::uint64_t sum = 0;
  for (const Json& count : histogram.at("buckets")) sum += count.get<std::uint64_t>();
  return sum;
}

double percentile_ms(const Json& histogram, double share) {
  std::map<std::size_t, double> ascending;
  for (const auto& [bucket, count] : histogram.at("buckets").items()) {
    ascending[std::stoul(bucket)] = count;
  }
  double rank = std::ceil(share * static_cast<double>(total(histogram)));
  for (const auto& [bucket, count] : ascending) {
    rank -= count;
    if (rank <= 0) return std::min<double>(largest_in(bucket), histogram.at("max")) / 1e6;
  }
  return 0;
}

}  // namespace strake::bench
