#pragma once
#include "lost/losses.hpp"

namespace strake::lost {

// Reads every page, and erases the chunks that no stub and no upload leads to. They are left when
// a stub or its list is lost. It erases none if a page is damaged, since that may be read again.
void erase_orphans(client::Client& client, const Progress& progress);

}  // namespace strake::lost
