#include "api/connect/connect.hpp"

#include "api/connect/cache_file.hpp"
#include "link/dial.hpp"
#include "net/threads.hpp"
#include "tree/rebalancer.hpp"

namespace strake {

std::shared_ptr<client::Client> api::connect(std::string_view url, Options options,
                                             const WrapLink& wrap) {
  if (options.timeout.count() <= 0) throw Misuse("Options::timeout must be positive");
  // Keeps deadlines from overflowing when milliseconds::max() stands for no timeout.
  constexpr std::chrono::milliseconds longest = std::chrono::years(10);

  net::Dialed dialed = net::dial(url);
  std::shared_ptr<CacheFile> keeper;
  if (!options.cache_folder.empty())
    keeper = std::make_shared<CacheFile>(options.cache_folder, dialed.secret, options.label);
  auto client = std::make_unique<client::Client>(
      wrap(std::move(dialed.link)), client::Settings{.account = std::move(dialed.account),
                                                     .secret = std::move(dialed.secret),
                                                     .label = std::move(options.label),
                                                     .cache_bytes = options.cache_bytes,
                                                     .timeout = std::min(options.timeout, longest),
                                                     .addresses = std::move(dialed.addresses),
                                                     .cluster = dialed.cluster,
                                                     .prefers_standby = options.prefer_standby,
                                                     .keeper = std::move(keeper)});
  return tree::Rebalancer::employ(std::move(client), [](std::function<void()> body) {
    return net::start_thread("strake-upkeep", std::move(body));
  });
}

Database Database::connect(std::string_view url, Options options) {
  return Database(api::connect(url, std::move(options)));
}

}  // namespace strake
