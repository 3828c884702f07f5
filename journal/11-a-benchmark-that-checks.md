# A benchmark that checks its answers

## The problem

A store that caches can be made to look fast by being stale. The benchmark has to notice, at tens
of thousands of transactions a second, without becoming the thing that is measured.

## Checking

Sums alone are not enough. A client that reads a whole run from an old cache sees sums that hold,
and so does an audit after a commit was lost whole. So a machine's clients share a ledger in
memory: one word for each run, with the newest version that anyone has read or had acknowledged. A
transaction copies the words for its runs before it begins. That tests strict serializability
between clients at one memory read for 20 objects, and the audit is the same test once more.

A full history checker would catch more, above all between machines, but needs every read written
down. It has that job in the fault tests, and this has the job at speed.

## Ending a stalled run

Threads that are stuck in a call cannot count what they failed to do. Each client's schedule is
therefore a small seeded generator in shared memory. A supervisor, which runs no client, kills the
processes at a deadline and plays each generator to its end, counting misses.

## What the clients cost

The first guess was that checksums would be the harness's main cost, and that ten cores could offer
five times peak: 59 µs a transaction. Both were wrong on the machine used, a 32-core virtual one
whose other cores were busy. With 2,000 caches every page is cold in the processor, and a dependent
memory miss took 840 ns, or 390 ns on huge pages. Hashing one view's 280 objects, in µs:

| | In the processor's cache | Cold | Cold, on huge pages |
|---|---|---|---|
| XXH3 | 7.7 | 38 | 24 |
| XXH3, memory prefetched | 8.1 | 29 | 19 |
| A plain running sum | 5.4 | 31 | 20 |
| A plain running sum, prefetched | 5.5 | 25 | 17 |

The weaker checksum saved little, so XXH3 stayed and the prefetch went in. Even the floor's
clients, which read no object, cost 28 to 53 µs a transaction, much of it in waking a thread from a
timer. Past about twice peak, ten client cores measure themselves and not the server: read
`client_cpu_us` beside every headroom figure, and add cores or machines.
