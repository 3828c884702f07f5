#include "net/names.hpp"

#include <algorithm>
#include <map>

#include <boost/asio/io_context.hpp>

#include "base/mutex.hpp"
#include "base/time.hpp"
#include "net/threads.hpp"

namespace strake::net {
namespace {

constexpr Duration rest_between_lookups = std::chrono::milliseconds(500);

// Only this machine's addresses can be bound.
bool is_own(boost::asio::io_context& context, const boost::asio::ip::tcp::endpoint& endpoint) {
  boost::asio::ip::tcp::socket socket(context);
  boost::system::error_code error;
  std::ignore = socket.open(endpoint.protocol(), error);
  if (!error) std::ignore = socket.bind(endpoint, error);
  return !error;
}

class KnownNames : public std::enable_shared_from_this<KnownNames> {
 public:
  std::optional<Endpoints> find(const Address& address) {
    const MutexLock lock(mutex_);
    Name& name = names_[address.host];
    if (LeaseClock::now() >= name.due) {
      try {
        start_thread("strake-lookup", [self = shared_from_this(), host = address.host] {
          self->look_up(host);
        }).detach();
        name.due = never;
      } catch (const std::system_error& error) {
        name.error = error.code();
      }
    }
    if (name.endpoints.empty() && name.error) throw boost::system::system_error(name.error);
    if (name.endpoints.empty()) return std::nullopt;
    Endpoints found = name.endpoints;
    for (auto& endpoint : found) endpoint.port(address.port);
    return found;
  }

 private:
  struct Name {
    Endpoints endpoints;
    boost::system::error_code error;  // Of the last lookup.
    Time due;
  };

  void look_up(const std::string& host) {
    boost::system::error_code error;
    Endpoints found;
    try {
      boost::asio::io_context context;
      const auto results = boost::asio::ip::tcp::resolver(context).resolve(host, "0");
      found.assign(results.begin(), results.end());
      std::ranges::stable_partition(found, [&](const auto& it) { return !is_own(context, it); });
    } catch (const boost::system::system_error& failure) {
      error = failure.code();
    }
    const MutexLock lock(mutex_);
    Name& name = names_[host];
    if (!error) name.endpoints = std::move(found);
    name.error = error;
    name.due = LeaseClock::now() + rest_between_lookups;
  }

  Mutex mutex_;
  std::map<std::string, Name> names_ STRAKE_GUARDED_BY(mutex_);
};

}  // namespace

std::optional<Endpoints> last_endpoints_of(const Address& address) {
  boost::system::error_code is_a_name;
  const auto numeric = boost::asio::ip::make_address(address.host, is_a_name);
  if (!is_a_name) return Endpoints{{numeric, address.port}};
  static const auto known = std::make_shared<KnownNames>();
  return known->find(address);
}

}  // namespace strake::net
