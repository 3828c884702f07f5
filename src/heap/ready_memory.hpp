#pragma once

namespace strake::heap {

// From now on the heap grows into memory that a background thread has already touched, and keeps
// what it has. Touching a fresh huge page takes up to a millisecond, and a filling cache would
// otherwise spend that on the commit path a hundred times a second.
void keep_memory_ready();

}  // namespace strake::heap
