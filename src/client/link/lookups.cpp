#include "link/lookups.hpp"

namespace strake::net {

void Lookups::find(const Address& address, Answer answer) {
  using boost::asio::ip::tcp;
  boost::system::error_code not_numeric;
  const auto numeric = boost::asio::ip::make_address(address.host, not_numeric);
  if (!not_numeric) return answer({}, {{numeric, address.port}});

  const std::string name = address.to_string();
  if (const auto waiting = under_way_[name].lock()) return waiting->push_back(std::move(answer));
  const auto waiting = std::make_shared<std::vector<Answer>>(1, std::move(answer));
  under_way_[name] = waiting;
  resolver_.async_resolve(address.host, std::to_string(address.port),
                          tcp::resolver::numeric_service,
                          [this, name, waiting](boost::system::error_code error,
                                                const tcp::resolver::results_type& found) {
                            under_way_.erase(name);
                            const Endpoints endpoints(found.begin(), found.end());
                            for (const Answer& each : *waiting) each(error, endpoints);
                          });
}

}  // namespace strake::net
