#pragma once
#include <stdexcept>

#include "accounts/account_request.hpp"
#include "net/url.hpp"

namespace strake::cli {

// The server did not answer. If the request was `sent`, it may yet be carried out.
struct NoAnswer : std::runtime_error {
  NoAnswer(const std::string& why, bool was_sent) : std::runtime_error(why), sent(was_sent) {}
  bool sent;
};

// Puts one request to the server that has announced `address` and holds `keys`. Throws NoAnswer.
[[nodiscard]] CommandReply call_server(const net::Address& address, const Keys& keys,
                                       const AccountRequest& request, Time deadline);

}  // namespace strake::cli
