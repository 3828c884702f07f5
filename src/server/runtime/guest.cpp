#include "runtime/guest.hpp"

#include "protocol/replies.hpp"
#include "runtime/complaints.hpp"

namespace strake::server {

void refuse(Guest& guest, const protocol::Failure& failure) {
  complain(guest.peer.address, failure.message);
  guest.channel->send(protocol::ServerFrame(failure));
}

}  // namespace strake::server
