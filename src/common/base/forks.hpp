#pragma once

namespace strake {

// Has these called around each later fork(). Any may be null. Throws std::bad_alloc.
void on_fork(void (*before)(), void (*in_parent)(), void (*in_child)());

}  // namespace strake
