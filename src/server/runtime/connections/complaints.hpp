#pragma once
#include <string_view>

namespace strake::server {

// Logs why a client was turned away. From any thread; clients cannot make it flood the log.
void complain(std::string_view address, std::string_view reason);

}  // namespace strake::server
