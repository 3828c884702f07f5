#pragma once
#include <string>

#include "folder/folder.hpp"

namespace strake::cli {

// A new history writes over what follows damage in the log. So if the log is damaged, or a start
// may have given up its end, this keeps its files from that point, beside it and under names that
// nothing removes. Gives a sentence that names them, or else an empty string. The log reads as
// before, even after a crash. Throws StorageFull or DiskError.
[[nodiscard]] std::string keep_end_of_damaged_log(const Folder& folder);

}  // namespace strake::cli
