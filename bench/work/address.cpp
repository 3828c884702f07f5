#include "bench/work/address.hpp"

#include <regex>

namespace strake::bench {

Address Address::in(const std::string& url) {
  static const std::regex pattern(R"(^(.*?://(?:[^@/]*@)?)\[?([^/@\]]+)\]?:(\d+)(.*))");
  std::smatch parts;
  if (url.size() > 4096 || !std::regex_search(url, parts, pattern)) {
    throw std::runtime_error("the address must be given as HOST:PORT");
  }
  return {parts[1], parts[2], parts[3], parts[4]};
}

}  // namespace strake::bench
