# Reaching beyond the named pages

**Problem.** A cold client 30 ms away waits once for every step that it can learn only from the step
before: a level of a tree, a stub and then its chunk, a reference and then its target. Counts are from
`strake-bench paths distant cad`, with the Duplex Apartment as the model. "Before" is 4d42fa7, which
already had parts of pages and unaided guesses.

| Round trips | Before | After | What did it |
|---|---|---|---|
| 200 lookups | 65, with 3.3 MB | 1, with 36 KB | Seeks and `lookup_many` |
| 200 binds, with the commit | 86 | 3 | Seeks and `bind_many` |
| A CAD element, unaided: mean, worst | 3.7, 12 | 2.2, 6 | Seeks and siblings |
| The same, prefetching each level | 8.0, 12 | 2.1, 4 | Seeks gave 7.0; guessing from a prefetch, the rest |
| The same, with a hint | | 2, 2 | Leads |
| A second scan, as a share of the file's bytes | 105% | 0.5% | Keeping scanned pages |

## One mechanism, beside the guesses

Seeks, leads and chunks all add parts to one list in the reply, from the fetch's own state and with no
lock. They differ from guesses in that the client has asked. So they read from disk, are not charged to
the client's credit for guessing, and go to the transaction even when no cache may keep them, as for a
view that is older than the page.

**The server descends trees.** It has to know a branch's format, so that moved to `common/model`. Sending
every child of a branch would have kept the server ignorant, at up to 2 MB a level. The client works out
where its own copies end only once it has missed, so a cached lookup does not descend twice.

**A hint starts from the edge of the cache.** Sent as the program gives it, a hint would bring the whole
graph every time. The client therefore walks its own copies first. It cannot tell an id from noise, so
each reply says where page numbers end, and a word that names nothing comes back as absent. A second hint
then costs no message.

**Siblings.** Guesses come in whole levels, since a program often reads a few of many children. One that
reads all of a wide level then missed on each object. A second miss in the same unfetched edge is the
evidence that it wants the rest. Siblings were at first taken from memory only, like other guesses. With
the pages on disk, that left 60 round trips for 401 objects, each with 1.6 KB of useless ids. Read from
disk they take at most 4.

**Guessing from a prefetch** has a credit of its own, and pays a little for each search even if nothing is
found. In the small `roam` of `counts_test` it costs 3% more bytes and saves nothing; in `yard` it saves 9%
of the views' round trips.

## Scans

A scan's pages are kept *untracked*. The next scan names them as bases and is told that they stand, so it
still makes its requests but gets about 40 bytes a page. Tracking them would have saved those requests, and
made every writer send notices to every design check.

Chunks are read ahead by the client, in a second stream. Having the server attach them does not bound a
reply: one page of stubs can stand for 19 MB.

The window used to grow until pages queued for 10 ms. It now grows only while the program is waiting for
pages, and shrinks at 1 ms, or a quarter of the round trip. On a loaded machine a second scan of 10 MB
took 10 to 13 round trips, for the earlier 10. The gain to neighbours was not measured.

A save on a connection that was prefetching 21 MB over 50 Mbit/s waited behind 19 MB: small replies passed,
but its own fetch did not. With transactions taking turns it waits behind 1.8 MB, and 0.3 MB of a scan.

## What still costs more

- **Splits run on the committer's thread.** The benchmark's index is freshly loaded. In one grown by
  50,000 random keys, 10 of 30 batches of 200 binds took 3 round trips, and the rest 12 to 27. Only upkeep
  on a thread of its own would hide that, and the library has none that may wait.
- **An update locks a tree's nodes before it reads them,** unless they are retained. So where others are
  writing, a lookup that also lacks a branch takes two round trips.
