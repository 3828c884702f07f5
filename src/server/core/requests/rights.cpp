#include "core/host/host_services.hpp"
#include "core/requests/requests.hpp"

namespace strake::core {
namespace {

// Only an earlier format leaves such pages.
std::vector<PageRun> written_without_owner(const Store& store, std::span<const Extent> extents) {
  std::vector<PageRun> runs;
  for (ExtentIndex index = 0; index < extents.size(); ++index) {
    if (!is_system(extents[index].file)) continue;
    for (PageId place = index < system_files ? system_pages : 0; place < extents[index].pages;
         ++place) {
      const PageId page = index * extent_pages + place;
      if (store.head(page) == 0 || store.owners().owner_of(page).is_known()) continue;
      if (runs.empty() || runs.back().first + runs.back().count != page) runs.push_back({page, 0});
      ++runs.back().count;
    }
  }
  return runs;
}

coherence::ReplyMaker reply_maker(const Exchange& exchange, const protocol::ChangeGrants& request) {
  const NotedGrantChange noted{request.change,
                               {exchange.session.peer.account, exchange.session.label}};
  // A client reads its retained pages without asking, until its read lease ends.
  const Duration lease =
      narrows(request.change) ? exchange.core.settings.read_lease_with_margin() : Duration();
  return [noted, lease](Store& /*unused*/, HostServices* host_services) -> protocol::Reply {
    if (host_services == nullptr) return Failure{Cause::misuse, "this server keeps no accounts"};
    return host_services->change_grants(noted, lease);
  };
}

coherence::ReplyMaker reply_maker(const Exchange& /*exchange*/, protocol::ListGrants /*list*/) {
  return [](Store& store, HostServices* /*unused*/) {
    return store.accounts().value_or(Accounts()).grants;
  };
}

coherence::ReplyMaker reply_maker(const Exchange& exchange, protocol::AskOwners ask) {
  return [ask, extents = exchange.core.space.all()](Store& store, HostServices* /*unused*/) {
    if (ask.known) return protocol::Owners{.known = store.owners().changes_after(0).extents};
    return protocol::Owners{.unknown = written_without_owner(store, extents)};
  };
}

}  // namespace

void answer(const Exchange& exchange, const protocol::RightsRequest& request) {
  if (!exchange.is_administrator()) return exchange.reply(only_administrators());
  const auto make = [&](const auto& known) { return reply_maker(exchange, known); };
  exchange.core.sessions.reply_to_inquiry(exchange.requester, std::visit(make, request));
}

}  // namespace strake::core
