# A backup is a view

**Problem.** Copy one committed state from a server at peak, and get it back with clients none the
wiser about anything but the new history.

| Option | Against it |
|---|---|
| Copy the store's files, then the log written meanwhile | Slabs and log must be pinned for hours, the copy includes dead space, and it must run on the server's machine |
| A view that scans every page | Restoring writes everything twice, to the log and to the pages |

We chose the second without building the first. It needed one new request, for the extents and the
keys, and it checks every page on the way. A restore feeds the pages to a new store as ordinary
commits, so neither knows the store's formats, and a backup outlives them.

- Pages do not show which ids were handed out and then erased or abandoned. So the backup holds the
  extents, read after its snapshot is pinned, and so does a dump.
- Clients can only return by themselves if their URLs still work. So a backup holds the keys. The
  signing key can stay too, since a witness of another history is ignored.
- The keys are written last. A restore that is killed therefore leaves a folder that `serve` refuses.

## Pacing

The scan's own pacing only keeps its connection responsive. Unpaced, a backup to the log's disk ran
at 290-380 MB/s and took an edit's p99 at peak from 6.2 ms to 90 ms. Resting three times as long as
it works, and only while others commit, gave 162 MB/s and 7.2 ms. These are single runs. A fixed rate
would have needed a setting, and would slow a backup at night for nothing.

## The archive

| Option | Against it |
|---|---|
| Copy each segment before it is reused | Up to a segment of commits is lost with the disk, and a quiet database never fills one |
| Hand each group to the archiver in memory | A gigabyte rides out 12 s of outage at peak, and a restart loses it |
| Read the forced log back, and hold the checkpoint's replay point behind the reader | It reads the log once more, and a stuck archive lengthens a restart |

We chose the third, by reasoning alone. The store already copes with a checkpoint that runs ahead of
its replay point, so keeping the log across restarts took no new file. When the limit is reached the
archive loses and commits go on: a gap is mended by one backup, and a stopped yard is not.

Stamping commits when the archiver reads them would have made `--until TIME` wrong by the length of
any outage. So each group of the log carries the time of day.

## Loading a dump

Trees and large objects are built by the client library, but ids can be kept only before a server
hands any out. `load` therefore writes the extents to a new store, and then runs a core and a client
in its own thread. A second builder of trees would have been faster, and one more thing to keep right.

## A wrong guess

We first reported a full disk only when no page would fit. On a real 200 MB file system, commits of
1 MB were refused while the status said nothing, in four runs of eight. It now follows the refusals.

## A faster load

`load` first put every line through the client library on one thread, so that only one piece of code
knows how objects and trees are stored: 2.2 µs an object, a third of it parsing. Parsing now runs
ahead on other threads, and small objects in the order of their ids become redo directly. The library
still stores everything else, and the two take turns at the database.

Letting an upload's batches grow from 2 to 16 MiB was tried for the same reason, fewer waits for a
commit. 64 MB took 204-320 ms against 209-273, so it was dropped.

## At peak

On a busy machine, four backups at peak gave an edit p99 of 6.8, 7.2, 10 and 52 ms, against 6.2-7.7
without. The last came straight after a load, and the run before it was overloaded too. We have since
seen the disk stall like that for a minute after gigabytes were deleted, but did not check for it then.
