// How a Participant gets the pages that did not fit in a reply.
#include <algorithm>

#include "base/check.hpp"
#include "engine/reading/participant.hpp"

namespace strake::client {

// The first request took the locks, so whatever they cover is the same in a later reply.
void Participant::fetch_withheld(Lock& lock, Call& call) {
  auto* reply = std::get_if<protocol::Pages>(&*call.reply);
  if (reply == nullptr || call.owed.empty()) return;
  std::vector<protocol::PageReply*> missing;
  for (protocol::PageReply& page : reply->pages) {
    if (page.standing == protocol::Standing::withheld) missing.push_back(&page);
  }
  const std::size_t fitting = reply->pages.size() - missing.size();
  auto owed = call.owed.begin();
  for (auto rest = std::span(missing); !rest.empty();) {
    check(fitting > 0, "a reply withholds only what follows its first page");
    const auto some = rest.first(std::min(fitting, rest.size()));
    protocol::Fetch request{.key = footprint_.key, .bulk = call.bulk};
    request.pages.assign(owed, owed + std::ssize(some));
    owed += std::ssize(some);
    const std::shared_ptr<Call> further = ask(std::move(request));
    auto* pages = std::get_if<protocol::Pages>(&await(lock, *further));
    if (pages == nullptr) {
      call.reply = std::move(further->reply);
      return;
    }
    for (std::size_t i = 0; i < some.size(); ++i) *some[i] = std::move(pages->pages[i]);
    rest = rest.subspan(some.size());
  }
  call.owed.clear();
}

}  // namespace strake::client
