#include "core/dispatch.hpp"

#include "core/disclosure.hpp"
#include "core/requests/requests.hpp"
#include "core/rights/screen.hpp"
#include "core/sessions/reading_only.hpp"

namespace strake::core {

void dispatch(Parts& core, Session& session, MessageNumber number, protocol::ClientMessage& message,
              Time now, const Weigh& weigh) {
  const Exchange exchange{core, session, {session.id, number}, now};
  if (session.only_reads) {
    require(message.disclosure.begun.empty(), "it begins an update, though it only reads");
    if (core.settings.on_standby) core.publisher.catch_up();
    if (!is_for_readers(message.request)) return exchange.reply(protocol::only_reads());
  }
  std::vector<protocol::PageObjects> last_reads = take_in_disclosure(exchange, message);
  core.callbacks.on_answer(session, message.seen, now);
  core.waits.on_answer(session, now);
  if (session.rights && !screen_request(exchange, message.request)) return;
  const auto carry_out = [&]<class Request>(Request& request) {
    if constexpr (std::is_same_v<Request, protocol::Commit>) {
      answer(exchange, request, last_reads, weigh);
    } else {
      answer(exchange, request);
    }
  };
  std::visit(carry_out, message.request);
}

}  // namespace strake::core
