#include "core/sessions/reading_only.hpp"

#include <boost/mp11/algorithm.hpp>

namespace strake::core {
namespace {

using AlwaysForReaders =
    boost::mp11::mp_list<std::monostate, protocol::Fetch, protocol::ListPages, protocol::Ping,
                         protocol::AskStatus, protocol::AskInventory, protocol::AskAside,
                         protocol::RevisionRequest, protocol::ListCommits, protocol::ListChanges,
                         protocol::UnknownRequest>;

}  // namespace

bool is_for_readers(const protocol::Request& request) {
  // The other stage concerns the archive, which only the primary writes.
  if (const auto* note = std::get_if<protocol::NoteBackup>(&request)) {
    return note->stage == protocol::BackupStage::begun;
  }
  if (const auto* rights = std::get_if<protocol::RightsRequest>(&request)) {
    return std::holds_alternative<protocol::AskOwners>(*rights);
  }
  const auto is_listed = []<class Request>(const Request& /*request*/) {
    return boost::mp11::mp_contains<AlwaysForReaders, Request>::value;
  };
  return std::visit(is_listed, request);
}

}  // namespace strake::core
