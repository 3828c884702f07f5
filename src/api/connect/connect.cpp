#include "api/open.hpp"
#include "net/dial.hpp"

namespace strake {

Database Database::connect(std::string_view url, Options options) {
  if (options.timeout.count() <= 0) throw Misuse("Options::timeout must be positive");
  // Keeps deadlines from overflowing when milliseconds::max() stands for no timeout.
  constexpr std::chrono::milliseconds longest = std::chrono::years(10);

  net::Dialed dialed = net::dial(url);
  return api::open(std::move(dialed.link), {.account = std::move(dialed.account),
                                            .secret = std::move(dialed.secret),
                                            .label = std::move(options.label),
                                            .cache_bytes = options.cache_bytes,
                                            .timeout = std::min(options.timeout, longest)});
}

}  // namespace strake
