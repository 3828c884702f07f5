#pragma once
#include "history/checker.hpp"

namespace strake::history {

// Checks a history that started from old data. That data was left by `kept`, and `discarded` is all
// that had been recorded when the server went back to it.
//
// `later` must follow `kept` as if nothing had come between, and must not be given any id of an
// object, file or index that `discarded` was.
[[nodiscard]] Report check_succession(const History& kept, const History& discarded,
                                      const History& later);

}  // namespace strake::history
