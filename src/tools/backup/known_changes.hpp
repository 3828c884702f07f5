#pragma once
#include "folder/anchor.hpp"

namespace strake::backup {

// Why a restore lacks what this machine has served, if it does. `restored` is in the terms of the
// backup's history and lineage. An archive tells of its `holders`, so only their commits count. A
// history that went on without it counts too, at any address, unless a holder replaces it.
[[nodiscard]] std::optional<std::string> shortfall_shown_by(const std::vector<Anchor>& anchors,
                                                            const Evidence& restored,
                                                            bool has_archive,
                                                            std::span<const Lineage> holders);

}  // namespace strake::backup
