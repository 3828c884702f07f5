#include "core/requests/requests.hpp"

namespace strake::core {

void answer(const Exchange& exchange, const protocol::UnknownRequest& unknown) {
  const Failure failure = protocol::unknown_request();
  if (unknown.commit_of) {
    if (Transaction* transaction = exchange.running(*unknown.commit_of)) {
      exchange.core.transactions.abort(*transaction, failure);
    }
  }
  exchange.reply(failure);
}

}  // namespace strake::core
