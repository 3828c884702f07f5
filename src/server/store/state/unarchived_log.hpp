#pragma once
#include "store/state/root.hpp"

// When its log is moved under it, a server writes a checkpoint that needs no log, since it cannot
// see the copy. That lets go of what its archive lacks, until `adopt` finds the copy whole.
namespace strake::storage {

// Notes that the checkpoint of `root` could as well replay from `earlier`. No record of accounts
// may lie between the two. Does nothing if there is no room.
void note_unarchived_log(Disk& disk, const Root& root, const ReplayPoint& earlier);
// Moves the root's replay point back, if the log can be read from the noted one up to it.
void take_back_unarchived_log(Disk& disk, Root root);

}  // namespace strake::storage
