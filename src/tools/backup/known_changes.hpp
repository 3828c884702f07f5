#pragma once
#include "folder/anchor.hpp"

namespace strake::backup {

// Why a restore lacks what this machine has served, if it does. `restored` is in the terms of the
// backup's history and lineage. Once an archive has been asked about other histories, only the
// commits of its `holders` count.
[[nodiscard]] std::optional<std::string> shortfall_shown_by(const std::vector<Anchor>& anchors,
                                                            const Evidence& restored,
                                                            bool has_archive,
                                                            std::span<const Lineage> holders);

}  // namespace strake::backup
