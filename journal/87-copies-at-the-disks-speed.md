# Backup, restore and verify at size

At a tenth of [the full size](85-three-billion-objects.md), `verify` took 34 times as long as `cp`, and `restore` 11 times. These are **rough single runs,** on two
cores of a very busy machine, with 7.5 million pages in 3.0 GB. Tests shared those cores during the runs called Before, so CPU time is the better guide.

| Job | Before: seconds; CPU | After | What changed |
|---|---|---|---|
| `verify` of the database | 242; 69 | 9.8; 6 | Images that lie side by side are one read. Eight threads. The two were not timed apart |
| `verify` of the backup | 30; 17 | 7.6; 7 | It made two system calls for each page, and now reads 256 KB at a time |
| `restore` | 79; 84, in 1.1 GiB | 20; 18, in 0.2 GiB | That too, which is about 10 s of the CPU. And pages go straight to the page file |
| `backup` | 172; 36 | 151; 26 | The joined reads, which hardly helped |
| `cp` | 7.2 | 5.8 | |

A restore used to turn each object into redo, log it, index it and fold it into the page that it had come from. We had expected its limit of memory, which was
below the table's size, to be the trouble. That now grows with the table, but the cost was the redo.

One thing broke. An archive tells when a history began by its first commit in the log, and the checkpoint that saves the pages had passed the only one. So a restore makes an empty commit after it.

Full pages, 4.3 GB, in one run at 2004c220 on a quiet 32-core machine. The target is half the speed of `cp`.

| `cp` | `backup` | `restore` | `verify` of the database; of the backup |
|---|---|---|---|
| 2.4 s | 8.0 s: **missed** | 4.4 s | 2.2 s; 1.3 s |

The backup's own process used 9 s of CPU in those 8 s. It has one connection and one writer, so several of each are the next thing to try.
