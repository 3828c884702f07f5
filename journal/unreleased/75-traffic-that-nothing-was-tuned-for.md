# Traffic that nothing was tuned for

**Problem.** The guesses and the cache's policies were tuned on the benchmarks. These workloads were written
from the guide and the headers alone, and run on the release (1af5ea3) and on this version. The program is
not in the repository.

Clients are threads of one process, each with a connection and an empty cache, and make 40 to 80
transactions with random pauses. The machine was overloaded, so counts are the evidence. The server's CPU
time for the same counts varied by up to 1.7 times, and no latency is given.

| Workload | Clients | What they do | Checked |
|---|---|---|---|
| tree | 200 | Walk up and down 336,000 parts, six to an assembly, with pointers to parents and types; move parts | Parents, depths, sums |
| aged | 200 | The same, with a third of the parts out of place | The same |
| small | 200 | Aged, with caches of 256 KB | The same |
| long | 30 | Aged: a view reads 1,555 parts of a subtree, or walks up from 100 parts | The same |
| keys | 200 | Look up 200,000 part numbers and edit, scan prefixes, append serial numbers | Ids, counts of keys and edits |
| sizes | 200 | Read, resize and attach objects of 20 bytes to 3 MB | Lengths and fill |
| popular | 300 | Nearly all transactions read 8 objects, and 1% write two of them; 2% take a serial number | Sums, no stale read, the last number |
| bulk | 200 | Saves and imports of 10,000 objects beside small edits | Sums |
| threads | 8 of 32 threads | Skewed transfers | Sums, no stale read |
| tiny | 50 of 4 threads | The same, with caches of 256 KB | The same |
| scans | 200 | Views and updates scan files of 20,000 beside 177 editors | Sums |
| watches | 200 | 140 keep a mirror of a file that 60 edit | Mirrors equal the file |
| disk | 60, or 3 | Aged, twice over, with one shared cache folder | As for tree |

## Counts

No answer was wrong, no call failed and no session was lost, in either version. Each cell is for one
transaction: the release, then this version. Sizes, tiny and watches were not run again after the fix below.

| Workload | Messages sent | KB received | Callbacks | Server's CPU, µs |
|---|---|---|---|---|
| tree | 2.7, 1.4 | 19, 20 | 0.04, 0.05 | 370, 420 |
| aged | 10.4, 1.6 | 88, 26 | 0.09, 0.17 | 1,050, 570 |
| small | 12.6, 1.8 | 89, 29 | 0.02, 0.07 | 1,750, 520 |
| long | 147, 47 | 4,440, 2,290 | 0, 0 | 21,200, 25,500 |
| keys | 9.0, 8.9 | 49, 49 | 0.19, 0.10 | 920, 900 |
| sizes | 3.1, 3.0 | 114, 113 | 0.06, 0.06 | 630, 610 |
| popular | 5.0, 5.5 | 3.0, 3.6 | 0.09, 0.07 | 460, 540 |
| popular, at a quarter of the pace | 4.6, 2.7 | 4.0, 3.8 | 0.17, 0.10 | 570, 340 |
| bulk | 2.2, 1.8 | 14, 15 | 0.17, 0.08 | 400, 400 |
| threads | 3.4, 3.1 | 12, 12 | 0.34, 0.04 | 270, 340 |
| tiny | 4.8, 4.6 | 31, 31 | 0.03, 0.01 | 460, 350 |
| scans | 3.4, 3.7 | 197, 17 | 0.11, 0.07 | 1,070, 980 |
| watches | 5.7, 5.4 | 14, 9 | 0.06, 0.07 | 830, 600 |

Reruns fell where there were any. Taking a serial number ran 1.67 times and now runs 1.02. An edit that
reads the popular objects went from 1.27 to 1.05–1.13, and a save of 10,000 from 2.2 to 1.0–1.5.

## The cliff: many short walks in one transaction

Walking up from 100 parts took nine times the release's CPU at the client, and twice its bytes. There were
two causes.

- Each miss walked the cache in search of [siblings](52-reaching-beyond-the-named-pages.md). With pointers
  to parents, that walk always ran to its limit of 512 KB, under the connection's mutex.
- The reach doubled if any guess at all had been used since the last miss. Here one always had.

| For a walk up from 100 parts | Messages | MB | CPU of the caller's thread, ms |
|---|---|---|---|
| The release | 139 | 4.2 | 17–23 |
| Before | 102 | 8.1 | 166–211 |
| No siblings at all, which doubles the messages of the subtree | 108 | 8.0 | 65 |
| The search bounded by what earlier misses were allowed | 103 | 8.1 | 197 |
| And made at every eighth miss after four in vain | 105 | 8.2 | 88 |
| And the reach at most 48 KB for each round trip that it last saved | 93 | 7.1 | 85 |
| **At most 24 KB** | 90 | 4.1 | 67–76 |
| At most 12 KB | 94 | 3.0 | 57 |
| 24 KB, with a search at every miss | 91 | 4.1 | 215 |

24 KB is what `Guesses` already takes a round trip to be worth. It also took the subtree from 10 messages to
3.5. Bounding the search was the first guess, and does nothing here. It stays because it halves the CPU of a
walk of 259 parts. The price of backing off is up to eight more round trips for a wide level that comes late
in a transaction. The reach of a prefetch grows as before, since its one saved trip is a whole level's.

## Still worse than the release, or no better

| What | Figures | Cause |
|---|---|---|
| The walk up, still | 3.5 times the CPU, for 35% fewer messages | Not profiled again. Before, joining parts of pages came next after the search |
| A walk of 259 well-clustered parts | 135 KB against 66, in as many messages | Probably guesses that go on through parents and types |
| Views of 8 popular objects, at the full pace | 4.7 messages against 3.5; at a quarter of the pace, 2.3 against 3.4 | A page that changes 8 times a second is not tracked for 10 s, so each read of one is a round trip. One `prefetch` should avoid it |
| Scanning a file again | 23–41 messages against 15, for 4% of the bytes | Probably the window, which shrinks when a busy machine is slow, even if replies are nearly empty |
| A lookup and a read of its object | Two messages, in both | The object does not come with its key |
| A second start from a cache folder that 60 connections write | 3.9 messages, against 2.3 for the first and 1.6 with no folder. With 3: 1.7, 1.4 and 1.3, for a fifth of the bytes | Nothing is guessed from a page that is on disk, even where its neighbours are not. Surveys count as messages too |
| The client's CPU with a cache folder | 3 to 5 times that with none for 3 connections, and over 12 times for 60 in one process | With 60, nearly half is waiting for and waking a mutex, probably SQLite's for its memory statistics |
