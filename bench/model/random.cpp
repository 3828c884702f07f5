#include "bench/model/random.hpp"

#include <algorithm>
#include <cmath>

#include "base/buffer.hpp"

namespace strake::bench {

void Random::fill(std::span<std::byte> bytes) {
  Random local = *this;  // Stores through std::byte would force the member back to memory.
  for (; bytes.size() >= 8; bytes = bytes.subspan(8)) store(bytes.data(), local.next());
  const std::uint64_t last = local.next();
  std::copy_n(reinterpret_cast<const std::byte*>(&last), bytes.size(), bytes.data());
  *this = local;
}

Zipf::Zipf(std::uint32_t count, double exponent) {
  double total = 0;
  for (std::uint32_t rank = 1; rank <= count; ++rank) {
    total += std::pow(rank, -exponent);
    cumulative_.push_back(total);
  }
}

Zipf Zipf::with_busiest(std::uint32_t count, double share) {
  double low = 0;
  double high = 2;
  while (high - low > 1e-4) {
    const double middle = (low + high) / 2;
    (1 / Zipf(count, middle).cumulative_.back() < share ? low : high) = middle;
  }
  return Zipf(count, low);
}

std::uint32_t Zipf::draw(Random& random) const {
  const auto found = std::ranges::lower_bound(cumulative_, random.unit() * cumulative_.back());
  return static_cast<std::uint32_t>(found - cumulative_.begin());
}

}  // namespace strake::bench
