# Revert as an ordinary write

**Problem.** A dropped file could be had again only by restoring everything.

| Option | |
|---|---|
| The server makes the revision's images the newest again | Not built. It moves no bytes, but caches, watches, locks, the archive and standbys all go by redo, and an archive could not be replayed without the revision |
| The client reads the whole file in both states | Not built. Reverting one part would fetch the block twice |
| **The update locks the file, asks the server what differs, and writes that** | Built. Claims, check-outs, roles, savepoints and lost answers all work unchanged |

An update has no snapshot to compare. So the present is a view that begins once the file is locked. The update's own earlier writes to the file are added to the list, since no view has them.
Large objects go through uploads, and so do not count against the transaction's 128 MiB.

## Figures

All are rough: a build with `-O1`, on two cores that other tests were using, of a machine with a load of over 100. Far is 30 ms away, and for C++ also 50 Mbit/s. Objects have 200 bytes.
C++ gives the medians of `strake-bench paths revisions`, and the others single runs. In ms:

| | Objects | C++, near | far | Python, near | far | C, near | far |
|---|---|---|---|---|---|---|---|
| Create (in C++, and drop) | 30,000 | 5.4 | 72 | 5.3 | 46 | 14 | 108 |
| List a dropped file's changes | 1 | 0.5 | 67 | 0.9 | 66 | 17 | 187 |
| | 30,000 | 65 | 184 | 43 | 120 | 153 | 101 |
| Revert it | 1 | 9.4 | 290 | 4.1 | 245 | 18 | 561 |
| | 30,000 | 387 | 2,891 | 436 | 1,226 | 2,779 | 2,539 |

The C runs had about eighteen tests beside them on those cores, and say little.

| With the command, near | s | The command's peak memory, MB |
|---|---|---|
| 600,000 objects of 8 bytes | 3.7 | 217 |
| 800,000 of 200 bytes: refused | 3.5 | 380 |
| The same, in parts | 18 | 281 |
| 3,000 of 100 KB | 40 | 823 |

**Gaps that are left.** Past 128 MiB, each large object's upload takes a commit of its own, which is presumably most of those 40 s. A small revert takes about nine round trips.
A file that is too large is refused only once 128 MiB of it have been read.
