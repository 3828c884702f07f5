# Hints and guesses escaped four rules for reading the disk

**Found by** an independent check of the merged read path against these files, by a model, before any release had it.

| How it showed | Reopened | Cause |
|---|---|---|
| 32 hints of 4,000 cold pages took a server with `--memory 128MiB` to 1,016 MiB. Plain prefetches of as many took it to 108 | [U4](U4-memory-exceeded.md) | Each reply could keep 64 MiB of images while it waited for the disk, and nothing bounded their sum |
| At 200 reads a second, a hint timed out after 5 s, and so did a plain read of an assembly's part | [H2](H2-old-views-time-out-on-a-slow-disk.md) | A reply was bounded by its waits, but each wait is for up to 128 pages. The read waited for a guess at its siblings |
| Scans gave way to one editor's hints of nine objects, on a disk that they did not slow | [H5](H5-checks-starve.md) | Nine usual waits were timed as one slow read of one page |
| Health stayed good while a hint's reads failed | [E47](E47-health-untrue.md), [AD2](AD2-good-read-hides-failed-one.md) | The hint dropped the error, and its reply counted as a good read |

The rules were written for one read to a reply, and were applied around the whole reply.

**Fix.** Every wait goes through `serving/disk_access`, and has its own turn, timing and report to health. A reply that keeps over 1 MiB waits for pages that its fetch does not name
only during its first half second, and only while all replies together keep under a sixteenth of the memory. The client asks for the rest.

**Tests.** The four of `Machine.followed_references.*` failed without the fix. At first two of them passed with the fault, since neighbouring pages are read together,
and a restart loads a database that fits in memory. `Gathering.AChainOnASlowDiskIsCutShortInTime` now also counts the turns.

**What failed.** A timed test of the scans. In 6 s they read 40,000 objects alone. Beside hints they read 3,205, 13,920 and 27,000 before the fix, and 4,705, 14,090
and 39,080 after it, on two overloaded CPUs, whose delays also pass for slow reads. So the gain to scans is not established.

**Cost.** On a slow disk, or beside many wide hints, a cold hint takes more round trips. That was not measured.
