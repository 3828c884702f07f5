#include "folder/anchor_verdict.hpp"

#include <fmt/core.h>
#include <boost/asio/ip/host_name.hpp>

#include "folder/errors.hpp"
#include "folder/lineage_file.hpp"
#include "folder/member_file.hpp"
#include "folder/restore_note.hpp"
#include "store/disk/posix_disk.hpp"
#include "store/state/root.hpp"

namespace strake {
namespace {

std::string what_was_served(const CopyState& copy, const Evidence& seen, Currency verdict,
                            bool lacks_changes) {
  const Position& position = seen.position;
  if (verdict != Currency::behind) {
    return fmt::format(
        "generation {:016x}, which {}", seen.lineage.generation,
        verdict == Currency::replaced ? "replaced this folder" : "this folder does not know of");
  }
  if (!lacks_changes) return "a later run of this folder";
  return position.accounts_revision > copy.accounts_revision && position.commit <= copy.commit
             ? "a change to the accounts that this folder lacks"
             : fmt::format("commit {}, which this folder lacks", position.commit);
}

}  // namespace

std::optional<AnchorObjection> objection_at(const net::Address& address, const Anchors& anchors,
                                            const Folder& folder, const CopyState& copy) {
  std::vector<Anchor> witnesses = anchors.at(address);
  if (MemberFile::is_in(folder.directory())) {
    // A joiner has lost nothing of an earlier cluster's. Those anchors judge the copy that it gets.
    std::erase_if(witnesses, [&](const Anchor& anchor) {
      return copy.epochs.empty() && copy.lineage.replaces(anchor.evidence.lineage.generation);
    });
    return objection_to(copy, witnesses);
  }
  const auto restore = RestoreNote::read(folder.directory(), copy.history, copy.commit);
  for (const Anchor& anchor : anchors.all()) {
    if (restore && has_gone_on(restore->in_anchors, anchor.evidence.position)) {
      return AnchorObjection{
          fmt::format("at {} this machine has taken changes since this folder was restored",
                      anchor.place()),
          /*lacks_changes=*/true, anchor.file};
    }
    if (judge_copy(copy, anchor.evidence) == Currency::behind) witnesses.push_back(anchor);
  }
  for (const Anchor& anchor : anchors.of_earlier_histories()) {
    if (judge_copy(copy, anchor.evidence) == Currency::behind) witnesses.push_back(anchor);
  }
  return objection_to(copy, witnesses);
}

std::optional<AnchorObjection> objection_to(const CopyState& copy,
                                            const std::vector<Anchor>& anchors) {
  std::optional<AnchorObjection> worst;
  for (const Anchor& anchor : anchors) {
    const Currency verdict = judge_copy(copy, anchor.evidence);
    if (verdict == Currency::current || (worst && worst->lacks_changes)) continue;
    CopyState adopted = copy;
    adopted.lineage = draw_successor(std::array{copy.lineage, anchor.evidence.lineage});
    const bool lacks_changes = judge_copy(adopted, anchor.evidence) != Currency::current;
    worst = {fmt::format("at {} this machine has served {}", anchor.place(),
                         what_was_served(copy, anchor.evidence, verdict, lacks_changes)),
             lacks_changes, anchor.file};
  }
  return worst;
}

std::optional<AnchorObjection> objection_to(const Folder& folder,
                                            std::optional<net::Address> address) {
  if (!address) address = last_anchored_address(folder);
  if (!address) return std::nullopt;
  const Anchors anchors(folder.origin(), folder.directory());
  const bool is_member = MemberFile::is_in(folder.directory());
  if ((is_member ? anchors.at(*address) : anchors.all()).empty()) return std::nullopt;
  PosixDisk disk(folder.directory(), PosixDisk::Access::peek);
  const std::uint64_t history = storage::read_root(disk).identity.history;
  const CopyState copy = copy_state(folder.directory(), history, outline_of_log(disk));
  return objection_at(*address, anchors, folder, copy);
}

void refuse_old_folder(const Directory& database, const AnchorObjection& objection) {
  throw Halted(fmt::format(
      "{1} (see {2}), so {0} is an old disk. Serve the current one, or restore a backup. To give "
      "up all that came later and serve this one, run `strake adopt {0} {3}`. If what came later "
      "was only a test on a snapshot, remove that file instead",
      database.path().string(), objection.reason, objection.anchor.string(),
      objection.lacks_changes ? "--new-history" : "--current"));
}

std::optional<net::Address> last_anchored_address(const Folder& folder) {
  std::optional<net::Address> address = folder.last_announced();
  if (address && !MemberFile::is_in(folder.directory()) &&
      address->host == boost::asio::ip::host_name()) {
    address->host = any_host;
  }
  return address;
}

}  // namespace strake
