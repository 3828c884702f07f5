#include "etcd/register.hpp"

#include <spdlog/spdlog.h>

#include "folder/member_json.hpp"

namespace strake::etcd {
namespace {

Json register_key() { return to_base64("strake/register"); }
Json reading() { return {{"request_range", {{"key", register_key()}}}}; }

// As a transaction, so that its reply has the form of a swap's.
Request read_request() { return {"/v3/kv/txn", {{"success", Json::array({reading()})}}}; }

// A key that was never written has revision zero.
Request swap_request(cluster::Revision expected, const cluster::Configuration& next) {
  const Json unchanged{{"key", register_key()},
                       {"target", "MOD"},
                       {"result", "EQUAL"},
                       {"mod_revision", std::to_string(expected)}};
  const Json writing{
      {"request_put", {{"key", register_key()}, {"value", to_base64(Json(next).dump())}}}};
  return {"/v3/kv/txn",
          {{"compare", Json::array({unchanged})},
           {"success", Json::array({writing, reading()})},
           {"failure", Json::array({reading()})}}};
}

cluster::Registered registered_in(const Json& reply) {
  const Json& range = reply.at("responses").back().at("response_range");
  if (!range.contains("kvs")) return {};
  const Json& found = range.at("kvs").at(0);
  return {std::stoull(found.at("mod_revision").get<std::string>()),
          Json::parse(from_base64(found.at("value").get<std::string>()))};
}

}  // namespace

void Register::read() { post(read_request()); }

void Register::compare_and_swap(cluster::Revision expected, const cluster::Configuration& next) {
  post(swap_request(expected, next));
}

void Register::post(const Request& request) {
  gateway_.post(request, [on_answer = on_answer_](const Json* reply, const std::string& /*why*/) {
    try {
      if (reply != nullptr) on_answer(registered_in(*reply));
    } catch (const std::exception& error) {
      spdlog::error("cannot use what etcd holds: {}", error.what());
    }
  });
}

cluster::Configuration read_register(Gateway& gateway, Duration patience) {
  return registered_in(gateway.call(read_request(), patience)).configuration;
}

cluster::Configuration change_register(Gateway& gateway, Duration patience,
                                       const std::function<void(cluster::Configuration&)>& change) {
  for (Request request = read_request();;) {
    const auto [revision, found] = registered_in(gateway.call(request, patience));
    cluster::Configuration next = found;
    change(next);
    if (next == found) return next;
    request = swap_request(revision, next);
  }
}

}  // namespace strake::etcd
