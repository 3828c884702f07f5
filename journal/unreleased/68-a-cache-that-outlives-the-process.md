# A cache that outlives the process

## The problem

Opening 65 MB at 50 Mbit/s took 17 s, for each tool at each start. The target is 100 MB in 2 s, with what
changed and 2% more. At 30 ms that allows about 50 round trips for 13,000 pages, read in any order, by a
program whose memory may hold a tenth of them.

## SQLite, not LMDB

Only SQLite was built. The reasons are from each one's own documentation in Debian 12.

| | SQLite 3.40 | LMDB 0.9.24 |
|---|---|---|
| A damaged file | Promises an error, not a crash, and is fuzzed for that | Follows offsets in a mapped file, and makes no such promise |
| A tool is killed | Its locks go with it | A stale reader makes the file grow until someone checks |
| Two `Database`s in one process | Allowed | Must not open the file twice |
| Forks | No connection may cross one | The same |
| A network folder | Not with its write-ahead log; a rollback journal needs only locks | Not at all, even from one host |

LMDB would read faster, but a cache must never crash its CAD program. Connections are closed before each
fork and reopened when needed: even a new one in the child would share SQLite's record of the parent's
locks. A damaged file is deleted, and its other users notice that it has moved. Nothing is forced: a
force holds the writers' lock for as long as a busy disk likes, and saves only a refetch after a power cut.
SQLite is linked dynamically, since two copies of SQLite in one process drop each other's locks.

## Confirming pages

| Option | Why not, or why |
|---|---|
| Load the disk into memory at the start, and confirm it as after a reconnect | Reads gigabytes for one object, and fails when memory is the smaller. Not built. |
| Use a stored page only as the base of its fetch | Right in bytes, but a round trip for each page: 400 s. It is the fallback. |
| Ask what has changed in a range since a commit | Fewer bytes, but again for every snapshot, so for every short view. Not built. |
| Have the server track pages that are only on disk | Built. It needed no new request: an `upkeep` that names no object gives a page's version for 26 bytes. |

A survey of 1,024 pages costs about what a round trip is worth, so one goes with each miss on an
unconfirmed page, and nobody waits for it. Surveys begin at 128, so one object costs under 4 KB.

A stored page claims only to be right at its own last commit. So confirming it writes nothing, two
processes can join their parts of it, and a store that gives an older one does no harm.

**The history is not enough of a key.** An old disk that is served again reuses commit numbers. Showing
the stored witness would catch that, but would let a stale folder stop a server. The `Welcome` lists the
epochs instead, and a page whose commit was made in another is ignored.

## Figures

`strake-bench paths restart`: 100 MB, 30 ms away, 50 Mbit/s, from before `connect`. Without the cache the
bytes alone take 17 s. One run each, at `-O1` on a machine with a load average of 100.

| Opened by | Unchanged | With 8 MiB of memory | After 500 objects changed | Share of its bytes |
|---|---|---|---|---|
| A scan | 0.60 s, 11 trips | 0.61 s | 0.99 s, 20 trips | 0.2 to 0.5% |
| One prefetch | 0.85 s, 4 trips | 0.85 s | 0.79 s | 0.5 to 0.6% |
| References | 1.31 s, 20 trips | 1.45 s | 1.44 s | 0.4 to 0.5% |

The scan after changes took 1.44 s and 35 trips until each refresh also carried the next survey.

## What went wrong

- **One change in a hundred refetched the whole model.** A restarted server cannot say which objects of
  a page changed. A stored part then came back as the one object that was read. The next miss there
  guessed references, the guesses were used, and they doubled until they had brought 14.7 MB for 0.6 MB of
  changes. A fetch now asks for all that was stored, and a guess at what is on disk earns no credit.
- **A view for each object took a round trip for each changed page,** 98 where 30 would do. The survey
  had retained the page, but only its entry heard of that and not its copy in memory.

## Limits

- Pages are retained ahead of use only after eight short views in a row have each waited. Each such page
  then costs its next writer a callback.
- A scan larger than the folder pushes out everything else.
- The rollback journal for network folders has been run only on a local disk.
