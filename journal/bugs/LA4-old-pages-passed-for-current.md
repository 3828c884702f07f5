# LA4: an old `pages` volume passed for the current one

**Found by** an independent test of a cluster's operations, by a model.

**How it showed.** A member came back with only `pages` put back to a snapshot, or with a volume that one start had missed.
It counted as in sync and the status was clean. After that on all three, or on one and `dissolve`, confirmed objects were
`Corrupt`. A single server started too, and reported the missing images as damage, one at a time.

**Cause.** Nothing in `pages` said which checkpoint it belonged to. Its mark moves only at starts and stops, and was only
required not to be ahead of `state`'s.

**Fix.** `store/pairing`: each start, checkpoint and copy gives `pages` and `state` a new random number, in the names of two empty
files. A start that finds no pair throws `Corrupt`. So a member doubts its disk and takes a copy, and a single server exits with 12
and names `adopt --new-history`, which also lengthens a page file that is too short. `adopt --current` is accepted only if
every page then reads. The same number catches `state` and `log` going back together while `pages` does not.

A counter would not do: a copy brings another member's count of checkpoints, so the volume that missed the copy can be ahead. The
number is not in the root because 0.3.0 could not read a longer one.

**Tests.** `StoreOldPart.LA4*` and `OldPages.LA4*`.

**Cost.** Three renames and three forces of a folder for each checkpoint, off the path of commits. Two empty files. Snapshots
of separate volumes that were not taken at one instant now need `adopt`.

**What it cannot see.** Checkpoints that were written while a folder had no room to rename a file, and a volume that was
already old under 0.3.0. `strake verify` finds both.

Three tests changed with it. Two list the files of `state`. `UnnoticedRot.IsRepairedFromTheStore*` got its copy from `b` only because
`a` was trusted 17 ms later, and now loses `a`'s copies as it loses `a`'s pages.

An independent test of the fix, by a model, found ME4: after a copy in two passes each folder has two numbers, and `adopt --current` took one rotten
page for age. It now accepts folders whose numbers all match (`StoreCopy.ME4*`).

It also showed ME9, a volume that is old at the upgrade's first start. That stays open. Only reading every page could show it, which would
make each upgrade's start as long as a `verify`, and would take rot for age (E23). The upgrade's steps ask for `verify` instead.
