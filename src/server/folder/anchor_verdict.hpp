#pragma once
#include "folder/anchor.hpp"
#include "folder/folder.hpp"

// What this machine's anchors say of a folder, by judge_copy() alone.
namespace strake {

struct AnchorObjection {
  std::string reason;
  bool lacks_changes = false;  // Then only a new history can be served.
  std::filesystem::path anchor;
};

// For a start at this address. A single server also answers to the anchors of other addresses that
// it is behind. Members of one machine are rightly behind each other.
[[nodiscard]] std::optional<AnchorObjection> objection_at(const net::Address& address,
                                                          const Anchors& anchors,
                                                          const Folder& folder,
                                                          const CopyState& copy);
// Nothing if the copy is current for all of them.
[[nodiscard]] std::optional<AnchorObjection> objection_to(const CopyState& copy,
                                                          const std::vector<Anchor>& anchors);
// Of a folder that no server has open, at that address or else at its last. Throws Corrupt.
[[nodiscard]] std::optional<AnchorObjection> objection_to(const Folder& folder,
                                                          std::optional<net::Address> address = {});
// Throws Halted, which names the command that serves a single server's folder all the same.
[[noreturn]] void refuse_old_folder(const Directory& database, const AnchorObjection& objection);

// Where the folder was last started, as an anchor names that.
[[nodiscard]] std::optional<net::Address> last_anchored_address(const Folder& folder);

}  // namespace strake
