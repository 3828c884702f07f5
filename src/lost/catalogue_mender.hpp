#pragma once
#include "lost/wreck.hpp"

namespace strake::lost {

// Makes the catalogue's trees agree again with each other and with what is stored, after the update
// has erased what they lost. A file or index whose name is lost is given one. `filled` are the
// files that had objects a while ago, and `names_lost` is whether an index may have lost its name.
// Returns what users should know of it.
[[nodiscard]] std::vector<std::string> mend_catalogue(const Wreck& wreck, client::Work& update,
                                                      const std::set<FileId>& filled,
                                                      bool names_lost);

}  // namespace strake::lost
