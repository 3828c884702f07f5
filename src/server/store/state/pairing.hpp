#pragma once
#include "store/disk/disk.hpp"

// Ties `pages` to the checkpoint in `state`, since either may be a volume that comes back as it
// once was. Each holds an empty file whose name has two random numbers, and the two are a pair if
// `pages` has the number that `state` has. A missing file counts as zeros.
//
// 1. Once the page file is forced for a checkpoint, `pages` takes a new number beside the present
//    one. Then `state` takes it, and only then is the root written. So no earlier `pages` fits.
// 2. `pages` gives up the former number before any slab is reused. So no earlier `state` fits.
namespace strake::storage {

// Whether they are a pair, or one pair that was written over another.
[[nodiscard]] bool were_copied_together(Disk& disk);
[[nodiscard]] bool is_paired(Disk& disk);
// Throws Corrupt if not. The error says what to do, unless it is for a member of a cluster.
void require_paired(Disk& disk, bool member);
void require_copied_together(Disk& disk, bool member);
[[noreturn]] void report_old_volume(const Disk& disk, bool member);
// Not before the first start of a release that does so.
[[nodiscard]] bool was_ever_paired(Disk& disk);
// Durably takes those steps, as far as there is room for names. A crash leaves a pair.
void renew_pair(Disk& disk);
// The same for a start, which may have found names that are not durable yet.
void confirm_pair(Disk& disk);
// Makes a pair of two folders that are none.
void pair_anew(Disk& disk);

}  // namespace strake::storage
