# `force --anyway` destroyed the end of a damaged log

**Found by** the review in journal 115, by a model.

**How it showed.** Sound commits after a damaged one were zeroed or written over, though the forced member may have had the last copy.

**Cause.** The new history goes on at the address of the damage.

**Fix.** The command first copies each segment from there on to `log/cut.K.*`, and swaps it with its original, so that an unreadable sector is kept too. It does so as well
if a start has already given up the log's end, or the folder has lost its list of members. With no room it refuses, and changes nothing.

| Option | Why not |
|---|---|
| Rename the segment, and then put a copy in its place | A crash between the two loses the sound commits at its front |
| A hard link | A crash leaves two names, which `adopt` refuses |
| A folder beside `log` | It may be on another disk, and a copy there lacks the bad sectors |

**Tests.** `Cluster.rotten_log.that_force_cuts_off_is_kept` and `that_a_start_has_cut_off_is_kept_by_force`, which fail without the fix.

**Left.** No command replays those files. A file system that cannot swap two names keeps only what could be read. Unreadable sectors and a full disk have no test.
