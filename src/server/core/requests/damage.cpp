#include <algorithm>

#include "core/requests/requests.hpp"

namespace strake::core {

void answer(const Exchange& exchange, const protocol::CheckChunks& chunks) {
  const auto& [core, session, requester, now] = exchange;
  require(chunks.pages.size() <= limits::chunks_per_object, "an object has too many chunks");
  const auto damaged = [&](PageId page) { return core.store.is_damaged(page); };
  if (std::ranges::none_of(chunks.pages, damaged)) return exchange.reply(protocol::Done{});
  exchange.reply(Failure{Cause::corrupt,
                         "part of this upload is damaged on the server's disk: start another"});
}

void answer(const Exchange& exchange, protocol::AskAside ask) {
  const auto& [core, session, requester, now] = exchange;
  const bool sees_objects = exchange.is_administrator();
  core.sessions.reply_with(
      requester,
      [ask, sees_objects, rights = exchange.shared_rights()](Store& store,
                                                             HostServices* /*unused*/) {
        AsidePages found = store.read_aside(ask.page);
        std::erase_if(found.pages,
                      [&](const AsidePage& aside) { return !may_read(rights.get(), aside.page); });
        for (AsidePage& page : found.pages) {
          // These objects are erased, so others learn only that the page reads again.
          if (page.objects && !sees_objects) page.objects = Page();
        }
        return found;
      },
      /*weight=*/0);
}

}  // namespace strake::core
