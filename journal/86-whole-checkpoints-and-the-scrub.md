# Whole checkpoints in steps, and a scrub

## The checkpoint

A whole checkpoint of 75 million pages is 1.2 GB. It was one step of maintenance, during which no log or slab could be freed: six seconds on a disk of 200 MB/s.

- **Sleeping between its writes** was not built. It would keep the log from being freed for longer still, and the store has no thread of its own.
- **Drafting** was chosen. The rows go to the spare a megabyte at a time, while checkpoints of changes go on. The last adds the rows that changed meanwhile.
  It begins when the journal has grown by three eighths, so the bound of a half stands, and the format is unchanged.

One run each, [at full size](85-three-billion-objects.md), on a disk where `cp` makes 1.8 GB/s:

| | Seconds that it took | Edit p99 in their median second; worst | In other seconds |
|---|---|---|---|
| All rows in one step | 3 | 4.7; 705 ms | 5.0; 1,023 |
| Drafted | 32 | 5.4; 58 ms | 6.2; 495 |

So a draft costs nothing that shows. But **no gain is shown** either, since other stalls are larger. A slow disk, where it should matter, was not tried.
Rows are also fetched into the processor's cache before their shard's mutex is taken. That was not timed.

At first every table was drafted, however small. `StopsHurryingOnceThereIsRoomThoughCommitsNeverPause` then failed, as its disk held 154 pages instead of 143.
A table that takes one step gains nothing from an early draft, so it now has none. That test's margin is thin: with drafts off, it would fail at four of five capacities from 1.9 to 2.1 MB.
A calm store settled at 43-69% of the longest tail, and the test asked for over half. It now uses pages that cost more to fold than a commit earns, and holds at nine capacities. A store that keeps hurrying has no backlog at any of them.

## The scrub

Only a backup read pages that nobody uses. The scrub goes by page, and not by slab. Slabs would give long reads, but a damaged image does not say whose it was, and a
week's lap of 75 million pages is only 124 a second. It keeps no position on disk, and takes one from the time of day. The journal is read only by a start, when it
is too late, so it is written anew from memory as often. The runs above had the scrub at its fastest setting.
