#pragma once
#include "net/channel.hpp"

namespace strake::net {

// Opens the socket so that no child process has it, whether or not that runs another program. A
// child's copy would keep the connection up after this process had died, and with it its locks and
// claims. If the system refuses, it leaves the socket closed, and connecting it says why.
void open_for_this_process(Socket& socket, const asio::ip::tcp& protocol);

}  // namespace strake::net
