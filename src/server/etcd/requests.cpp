#include "etcd/requests.hpp"

#include <fmt/core.h>
#include <strake/text.hpp>

#include "base/codec.hpp"

namespace strake::etcd {
namespace {

// Each etcd counts revisions from the start, so a swap must not match in another's.
Json key_of(const cluster::Founding& founding) {
  return to_base64(fmt::format("strake/register/{:016x}", founding.token));
}

Json reading(const cluster::Founding& founding) {
  return {{"request_range", {{"key", key_of(founding)}}}};
}

}  // namespace

// As a transaction, so that its reply has the form of a swap's.
Request read_request(const cluster::Founding& founding) {
  return {"/v3/kv/txn", {{"success", Json::array({reading(founding)})}}};
}

// A key that was never written has revision zero.
Request swap_request(const cluster::Founding& founding, cluster::Revision expected,
                     const cluster::Configuration& next) {
  const Json unchanged{{"key", key_of(founding)},
                       {"target", "MOD"},
                       {"result", "EQUAL"},
                       {"mod_revision", std::to_string(expected)}};
  const Json writing{
      {"request_put",
       {{"key", key_of(founding)}, {"value", to_base64(text_of(encode(next).bytes()))}}}};
  return {"/v3/kv/txn",
          {{"compare", Json::array({unchanged})},
           {"success", Json::array({writing, reading(founding)})},
           {"failure", Json::array({reading(founding)})}}};
}

cluster::Registered registered_in(const Json& reply) {
  const Json& range = reply.at("responses").back().at("response_range");
  if (!range.contains("kvs")) return {};
  const Json& found = range.at("kvs").at(0);
  const std::string value = from_base64(found.at("value").get<std::string>());
  return {std::stoull(found.at("mod_revision").get<std::string>()),
          decode<cluster::Configuration>(bytes_of(value))};
}

}  // namespace strake::etcd
