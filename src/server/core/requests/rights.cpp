#include <boost/icl/interval_set.hpp>

#include "core/host/host_services.hpp"
#include "core/requests/requests.hpp"

namespace strake::core {
namespace {

constexpr ExtentIndex extents_of_owners_per_reply = 1024;

std::vector<ExtentOwners> known_owners(const Store& store, ExtentIndex first, std::size_t count) {
  std::vector<ExtentOwners> all;
  for (ExtentIndex index = first; index - first < count; ++index) {
    ExtentOwners of_extent = store.owners().of_extent(index);
    if (!of_extent.owners.empty()) all.push_back(std::move(of_extent));
  }
  return all;
}

// Only an earlier release leaves such pages. An upload's record comes with its chunks, since a
// restore does not write it.
std::vector<PageRun> written_without_owner(const Store& store, ExtentIndex first,
                                           std::span<const Extent> extents, bool again) {
  boost::icl::interval_set<PageId> pages;
  for (ExtentIndex index = first; index - first < extents.size(); ++index) {
    const Extent& extent = extents[index - first];
    if (!is_system(extent.file)) continue;
    for (PageId place = index < system_files ? system_pages : 0; place < extent.pages; ++place) {
      const PageId page = index * extent_pages + place;
      if (store.head(page) == 0) continue;
      const PageId deciding = store.owners().deciding_page(page);
      const Owner owner = store.owners().owner_of(deciding);
      if (!owner.is_known() || (again && owner.kind() == Owner::Kind::nobody)) {
        pages.add(page).add(deciding);
      }
    }
  }
  std::vector<PageRun> runs;
  for (const auto& run : pages) {
    runs.push_back({boost::icl::first(run), boost::icl::last(run) - boost::icl::first(run) + 1});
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
    return store.accounts().value_or(Accounts()).grants.encoded();
  };
}

coherence::ReplyMaker reply_maker(const Exchange& exchange, protocol::AskOwners ask) {
  const std::span<const Extent> all = exchange.core.space.all();
  const auto first = std::min<ExtentIndex>(ask.first.value.value_or(0), all.size());
  auto some = all.subspan(first);
  Skippable<ExtentIndex> next;
  if (ask.first.value && some.size() > extents_of_owners_per_reply) {
    some = some.first(extents_of_owners_per_reply);
    next.value = first + extents_of_owners_per_reply;
  }
  return [ask, first, next, extents = std::vector(some.begin(), some.end())](
             Store& store, HostServices* /*unused*/) {
    if (ask.known) {
      return protocol::Owners{.known = known_owners(store, first, extents.size()), .next = next};
    }
    const bool again = ask.again.value.value_or(false);
    return protocol::Owners{.unknown = written_without_owner(store, first, extents, again),
                            .next = next};
  };
}

}  // namespace

void answer(const Exchange& exchange, const protocol::RightsRequest& request) {
  if (!exchange.is_administrator()) return exchange.reply(only_administrators());
  std::size_t weight = 0;
  if (const auto* grants = std::get_if<protocol::ChangeGrants>(&request)) {
    weight = encoded_size(grants->change);
  } else if (std::holds_alternative<protocol::AskOwners>(request)) {
    weight = std::min<std::size_t>(exchange.core.space.all().size(), extents_of_owners_per_reply) *
             sizeof(Extent);
  }
  const auto make = [&](const auto& known) { return reply_maker(exchange, known); };
  exchange.core.sessions.reply_to_inquiry(exchange.requester, std::visit(make, request), weight);
}

}  // namespace strake::core
