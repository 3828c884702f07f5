#pragma once
#include "folder/anchor.hpp"

namespace strake::backup {

// Why a restore lacks what this machine has served, if it does. `restored` is in the terms of the
// backup's history and lineage. Other histories count unless an archive has been asked about them.
[[nodiscard]] std::optional<std::string> shortfall_shown_by(const std::vector<Anchor>& anchors,
                                                            const Evidence& restored,
                                                            bool has_archive);

}  // namespace strake::backup
