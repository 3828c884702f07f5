#include "bench/peers/pools.hpp"

#include <regex>

namespace strake::bench {
namespace {

using Purpose = Connection::Purpose;

std::size_t pool_size(const Address& address, Purpose purpose) {
  std::smatch sizes;
  if (!std::regex_match(address.after, sizes, std::regex(R"(/([1-9]\d{0,3})/([1-9]\d{0,3}))"))) {
    throw std::runtime_error("end the URL with the sizes of the two pools, such as /10/8");
  }
  return std::stoul(sizes[purpose == Purpose::view ? 1 : 2]);
}

}  // namespace

Pools::Pools(const std::string& url, Dial dial)
    : address_(Address::in(url)),
      dial_(dial),
      views_(pool_size(address_, Purpose::view)),
      edits_(pool_size(address_, Purpose::update)) {}

void Pools::transact(Purpose purpose, const std::function<bool(Session&)>& attempt) {
  Pool& pool = purpose == Purpose::view ? views_ : purpose == Purpose::update ? edits_ : tours_;
  Pool::Loan session = pool.take();
  try {
    if (!session) session = dial(purpose);
    while (!attempt(*session)) {
    }
  } catch (...) {
    pool.give_back(nullptr);
    throw;
  }
  pool.give_back(std::move(session));
}

}  // namespace strake::bench
