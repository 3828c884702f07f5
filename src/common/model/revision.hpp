#pragma once
#include <variant>

#include <strake/revision.hpp>

#include "model/redo.hpp"

// A commit makes or drops a revision by an order in its redo, and the revision is the state that
// the first of those commits leaves. So whatever carries commits also carries revisions: the log,
// the archive and a standby. An order is a patch of an object that never exists. Its page therefore
// stays empty, and has no image that could be damaged.
namespace strake {

inline constexpr PageId revision_orders = extent_pages + system_pages - 1;  // Of chunk_file.

// Logs, checkpoints and backups store this, so a change to it changes those formats.
struct RevisionRecord {
  Revision revision;
  std::string account;
  std::chrono::system_clock::time_point created;
};

struct RevisionDrop {
  std::uint32_t id = 0;
};

// The server drops that revision once its clock has passed the time. This is stored too.
struct RevisionExpiry {
  std::uint32_t id = 0;
  std::chrono::system_clock::time_point time;
};

struct ExpiringRevision {
  RevisionRecord record;
  std::chrono::system_clock::time_point expires;
};

using RevisionOrder = std::variant<RevisionRecord, RevisionDrop, ExpiringRevision>;

[[nodiscard]] std::optional<std::chrono::system_clock::time_point> expiry_of(
    std::uint32_t id, std::span<const RevisionExpiry> all);

[[nodiscard]] Redo redo_of(const RevisionOrder& order);
// Nothing unless the part is just that.
[[nodiscard]] std::optional<RevisionOrder> revision_order_in(const Redo& part);

[[nodiscard]] inline bool is_meant(const Revision& wanted, const Revision& known) {
  return wanted.name == known.name && (wanted.id == 0 || wanted.id == known.id);
}

}  // namespace strake
