#include "core/commit/note.hpp"

#include <fmt/format.h>

#include "base/codec.hpp"

namespace strake::core {
namespace {

std::string event_of(const protocol::TakeCheckOut& take) {
  if (take.label.empty()) return fmt::format("check-out {} is taken", take.number);
  return fmt::format("check-out {} is taken, for {:?}", take.number, take.label);
}

std::string event_of(protocol::CheckIn check_in) {
  return fmt::format("check-out {} is checked in", check_in.number);
}

std::string event_of(protocol::BreakCheckOut order) {
  return fmt::format("check-out {} is {}", order.number, order.forget ? "removed" : "broken");
}

std::string event_of(protocol::PurgeCheckOut order) {
  return fmt::format("the ended check-out {} is purged", order.number);
}

std::vector<FileId> files_dropped_by(const protocol::CheckOutTerms& terms) {
  std::vector<FileId> dropped = terms.dropped_files;
  std::vector<FileId> returned = terms.returned_files;
  std::ranges::sort(dropped);
  std::ranges::sort(returned);
  dropped.erase(std::ranges::unique(dropped).begin(), dropped.end());
  std::erase_if(dropped, [&](FileId file) { return std::ranges::binary_search(returned, file); });
  return dropped;
}

}  // namespace

Buffer encoded_note(const Transaction& transaction, const protocol::Commit& commit) {
  static thread_local trail::Note note;  // Its strings keep their memory.
  const Session& session = transaction.owner;
  note.account = session.peer.account;
  note.label = transaction.label.empty() ? session.label : transaction.label;
  note.event.clear();
  note.dropped_files =
      commit.check_outs ? files_dropped_by(*commit.check_outs) : std::vector<FileId>();
  if (commit.revision) {
    note.event = fmt::format("the revision {:?} is {}", commit.revision->revision.name,
                             commit.revision->drops ? "dropped" : "created");
  } else if (commit.check_outs && commit.check_outs->change) {
    note.event =
        std::visit([](const auto& change) { return event_of(change); }, *commit.check_outs->change);
  }
  return encode(note);
}

}  // namespace strake::core
