#include "folder/replacement.hpp"

#include <fmt/core.h>

#include "folder/anchor.hpp"
#include "folder/lineage_file.hpp"

namespace strake {
namespace {

// A damaged one proves nothing.
std::optional<PendingReplacement> pending_in(const Directory& database) try {
  const auto found = SlotFile::read<PendingReplacement>(database, PendingReplacement::file_name);
  return found && found->generation == lineage_of(database).generation ? found : std::nullopt;
} catch (const Error&) {
  return std::nullopt;
}

}  // namespace

void PendingReplacement::write(const Directory& database) const {
  SlotFile(database, file_name, encode(*this)).force();
}

void PendingReplacement::remove(const Directory& database) {
  if (database.remove(file_name)) database.force();
}

std::optional<std::string> settle_replacement(const Folder& folder, const Arrival& arrival) {
  const auto pending = pending_in(folder.directory());
  if (!pending) return std::nullopt;
  const Anchors anchors(folder.origin(), folder.directory());
  const auto is_originals = [&](const Anchor& anchor) {
    return anchor.evidence.position.history != arrival.history;
  };
  const bool takes_address = std::ranges::any_of(anchors.at(arrival.address), is_originals);
  if (!takes_address && !arrival.takes_archive) return std::nullopt;

  const std::vector<Anchor> all = anchors.all();
  const auto elsewhere = std::ranges::find_if(all, is_originals);
  std::string sign;
  if (pending->commit != arrival.commit) {
    sign = "has already been served, and changed, in another place";
  } else if (!takes_address && pending->original_ran) {
    sign = "was restored while the original was running";
  } else if (!takes_address && elsewhere != all.end()) {
    sign = fmt::format("is not at {}, where this machine served the original", elsewhere->place());
  } else {
    PendingReplacement::remove(folder.directory());
    return std::nullopt;
  }
  return fmt::format(
      "{0} would take over the original's {1}, but it {2}, so it may be a rehearsal. For that, "
      "restore with --trial. To replace the original, first stop it, and run `strake adopt {0} "
      "--current`",
      folder.path().string(), takes_address ? "clients" : "archive", sign);
}

}  // namespace strake
