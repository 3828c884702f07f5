# Two rounds of forces, with an archive too

**Problem.** A commit waited for the log's force and then for the mark's. With an archive it then waited for a read of the log, a forced
append and a forced `.end`. `yard`'s median edit took 3.2 ms, or 11 with an archive on the same disk. The loop that drove the log was
written three times, so the simulator did not run the server's.

**Method.** `yardstick --objects 2000000 --seconds 5 --warmup 2 yard` at peak, on 32 cores of a virtual machine with ext4 and no journal. The builds took
turns, three times each. Figures are an edit's p50 in ms. Runs this short are noisy, so only large differences count.

Entries [53](53-the-archive-takes-groups.md) and [54](54-where-the-archives-time-went.md) carry this on, and have later figures.

## One driver

`LogDriver` forces, paces, indexes and caps, for the server, a restore and the simulator. A group is *forced* when the log has it, *durable* once the mark and
the archive have it too, and *visible* when it is indexed. Before, it was indexed first and only the news was held back for the archive.
The change of the simulator's dice showed [a bug](bugs/ids-refused-while-the-log-grew.md) at once.

## The archive

| | No archive | With one | Its p99 |
|---|---|---|---|
| Before (54e24c6) | 3.15, 3.21, 3.60 | 12.8, 11.0, 11.0 | 30.9, 23.1, 23.1 |
| After (70578cc) | 3.08, 4.19, 3.15 | 5.24, 6.03, 4.72 | 12.8, 17.3, 10.7 |

So an archive adds about half, where it added 240%. **The target of 30% is missed.** The feed from memory, the shared rounds and the ring were timed only together.
Alone, in a small program, a forced append of 24 KiB took 381 µs and a forced overwrite 211.

To share the first round, the archive must write what the log may never get. The options were:

| Option | Verdict |
|---|---|
| Write ahead into the archive's files, and void the excess at the next start | Every reader must then tell a void tail from proof of an old disk (CA2), in files that were passed unread too (BC3). That family has had enough bugs. A start without the archive voids nothing. And files that are filled with zeros lose the meaning of their size, on which the survey, the seals and `require_in_place` rest |
| Force the log, then the mark and the archive's file, and `.end` later | Damage to the last write would pass for a tear, which reopens E51 |
| Force the log, then the mark, the file and an `.end` that holds a copy of the write | Sound, but the slow append stays on the path, and it takes a third thread |
| **Write ahead into a ring, which counts only as far as `.end` says** | Chosen |

The ring is the *tail*. The files still get only what the log has forced, so all that judges them is unchanged, and released archives are read as before. **Nothing
has to be voided:** `.end` is written only after the log's force, so what the log never got is never covered, whether or not the next start reaches the archive.
The ring is filled with zeros once, and then overwritten. Writing each byte twice costs what filling each file with zeros would.

- Each block of `.end` has a twin, so that damage to it does not hide what the ring has. At first a reader that found a bad block took the ring's next frames instead,
  which [restored an aborted commit](bugs/aborted-commit-restored-from-the-tail.md). The figures above were taken before the twins.
- A write that does not fit in the ring, which always has 4 MiB free, takes three rounds: log, file, `.end`.
- The next group waits for the archive. If the log ran ahead, a commit would wait for the archive's present write and then for its own.
- A group that is being forced is never joined to forced commits, so a log's disk that hangs keeps nothing from the archive.

**Not built.** The archive still stores whole commits and not the log's groups, and a restore still replays them into a new history, with no verdicts.
The archive does not run under the simulator, since it uses the file system directly. Its power cuts are tested on ext4, and by losing each set of blocks.

## The second round

70578cc has five other ways to record the end. It writes what each would write, but has no recovery for them.

| | p50 | Why not |
|---|---|---|
| **A forced rename, as before** | 3.08, 4.19, 3.15 | Kept |
| No mark | 1.47, 2.56, 1.90 | Reopens W6, W11 and D2 |
| A forced block, and a rename that is not forced | 1.67, 3.67, 2.82 | After a power cut the name may be old, so a recent copy that is written over the folder is served (D2) |
| The rename on a second thread, beside the next group's force | 4.00, 3.08, 2.69 | No clear gain, for up to twice the writes |
| A twin of the group in `state`, forced beside the log, and a rename that is not forced | 3.34, 3.41, 3.28 | No gain, twice the bytes, D2 as above, and damage to both copies with a power cut is silent |
| The twin, with a forced rename beside it | 4.13, 3.47, 3.60 | Slower, and still silent on that damage |

So **an edit is not within 20% of one with no mark,** but about 65% above it. What bounds it:

1. A copy restores every byte that a file had, so only a new *name* shows one (D2). It must be made after the group is written, or a copy from between the two has it.
2. A cut may leave a group in any state. So only something that is forced *after* it can tell a tear from damage (W6).
3. Both need a round that follows the log's. A forced rename writes the folder and its inode in turn. With the log's force it took 452 µs in the small program, against 356 with a block and 177
   with nothing. `fdatasync` on the folder gained nothing (499).
4. At peak the disk is never idle, so a commit waits half a cycle and then a whole one. Overlapping the rounds halves the cycle but makes two such waits, which comes to the same.

**A wrong guess.** The twin was expected to win, as it did in a loop of nothing but forces (288 µs against 519). In the server it did not. It needs a second thread there, and doubles the bytes, but the cause was not traced.
Only a witness on another machine removes the second round: see [entry 34](34-the-cluster-meets-one-servers-rules.md).
