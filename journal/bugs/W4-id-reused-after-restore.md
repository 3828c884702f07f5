# W4: a restore handed out the ids of the discarded history

**Found by** an earlier independent test, by a model.

**How it showed.** A created an object after a backup. After the restore B's object got the same id, and A overwrote
it. Ids of files and indexes came again in the same way.

**Cause.** The new history went on from the backup's counters, as the discarded one had.

**Fix.** A restore, a load and `adopt --new-history` skip a random number of serials in each inherited extent, and
draw an origin for new extents, files and indexes. Fresh pages come with serials from there. An index's id was its
root page, so a drawn one goes through a small tree. `create_at` refuses a discarded id in an extent that is new.
`docs/backup.md` states the odds.

**Tests.** `DiscardedIds.W4NameNothingAfterOneReturnToOldDataOrTwo` takes the first case's steps on the real programs,
by all three commands, and failed without the draw. `W4DrawnIdsAreKeptByTheNextHistory` carries drawn ids through a
backup and a dump.

**Why the simulator missed it.** Its only new history is an empty database, and the checker compares ids within one
history. It still does not draw.

**What went wrong.** The origin is kept in the first extent's `next_serial`, which seemed unused. But the last release
could share those serials out too, so a large number proves nothing. It left even numbers, and so an origin is odd.

**Cost.** Protocol 4 has one more request. A client of version 2 cannot create anything in such a history. A use of a
drawn index takes one more cached lookup, and of any other two more looks at its root page. An object on a fresh page
of such a history is found by a search, where it was found directly. None of that was timed.
