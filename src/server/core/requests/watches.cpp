#include "core/requests/requests.hpp"
#include "core/watches/resumption.hpp"

namespace strake::core {

void answer(const Exchange& exchange, protocol::TakeWatch& take) {
  const auto& [core, session, requester, now] = exchange;
  require_distinct(take.objects, &protocol::PageObjects::page);
  if (take.since && !has_missed_nothing(take, core.visible.pin(), core.store, core.space)) {
    return exchange.reply(Failure{Cause::snapshot_expired, "the watch may have missed a change"});
  }
  const auto failure = core.watches.add(session, std::move(take));
  exchange.reply(failure ? protocol::Reply{*failure} : protocol::Reply{protocol::Done{}});
}

}  // namespace strake::core
