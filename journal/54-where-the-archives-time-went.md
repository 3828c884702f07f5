# Where the archive's time went

**Problem.** An archive on the same disk added about 60% to `yard`'s median edit, where T25 allows 30, and [entry 40](40-one-log.md) had not traced why.

**Method.** `bench/scripts/trace_rounds`, in the trial commits 235ca29 (before) and 75db638 (after), runs `yard` at peak on 2 million objects for 6 s, and times each step of a group.
The machine had 32 virtual cores, and ext4 with no journal. Within a commit the cases took turns, three times. The two commits ran at different times, so compare only ratios.
**The host was busy in all but one turn.** The tables give how long the machine's CPUs waited for the host's, in all.

## Before

An edit's p50 and p99, in ms. The first turn waited 1,163 s, and had medians of 38 to 101.

| | Waited 395 s | 267 s |
|---|---|---|
| No archive | 15.2, 52 | 5.50, 15.7 |
| No mark | 6.82, 25 | 3.41, 10.5 |
| Archive | 10.2, 28 | 9.96, 32.0 |
| The ring and `.end` bypass the cache, and no file is checked to be in place | 8.13, 20 | 7.86, 21.0 |
| And the file is never written, as a bound | 7.60, 19 | 7.08, 19.9 |

The log takes 80 MB a second, so each nanosecond for a byte takes 8% of a cycle, and a longer cycle makes a larger group. In the last turn a group of 366 KB cost the archiver
286 µs to encode, 1,604 for the ring, 197 for the file, 1,075 for `.end`, 436 to force the file, and 62 for the checks.
**A wrong guess:** the two condition variables. It waited 341 µs in all for a CPU, counting its wakings after each write.

## After

The archive takes [the groups as they are](53-the-archive-takes-groups.md). The ring bypasses the cache. The file is written while the disk takes `.end`, and forced on another thread, 512 KiB at a time.
The ring has 16 MiB, so that this can lag and still leave room for the largest group. `.end` stays as it was, since it now ends sooner than the mark, and twins side by side would share damage.

| | Waited 3 s | 81 s | 106 s |
|---|---|---|---|
| No archive | 2.36, 5.64 | 2.36, 4.59 | 3.54, 9.18 |
| No mark | 1.54, 3.87 | 1.64, 4.33 | 2.75, 10.5 |
| **Archive** | 3.01, 5.90 | 3.74, 8.13 | 7.60, 19.4 |
| But the archiver forces the file itself | 3.93, 11.8 | 4.46, 34.6 | 5.77, 15.7 |
| But the ring goes through the cache | 3.60, 7.08 | 6.82, 17.3 | 5.24, 12.8 |

So an archive added 28% in the quiet turn, and 58% and 115% in the others. **T25's 30% is met in one run of three, and so is not shown.** The last turn also reverses the order of the
two switches. Taking groups was not timed by itself. Nor was the archiver's urgent priority, which came after these runs, as did the log's own CPU.

What is left is the disk's: 13.7 writes and 4.1 flushes for each group, against 5.7 and 2.1, on a device with one queue. In the quiet turn the log's own force rose from 360 to 472 µs,
and it then waited 188 for the archive.

## The second round

The mark took 441 µs beside the log's 360, and made the median 53%, 44% and 29% higher than with none. So 20% is missed, for entry 40's reasons. No cheaper round that keeps D2 was found.
From reasoning only: a file's change time cannot be put back by a copy, but `chown` moves it too; and an extended attribute would save a write, but an ordinary move drops it, and W11's mark with it.
