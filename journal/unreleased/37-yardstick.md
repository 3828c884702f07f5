# A yardstick for the miss path

## The problem

`yard` serves 97.5% of its page uses from the cache, so it hid what a miss costs. The floor neither
encrypted nor touched an object, so no real server could come near it. Times on a virtual machine
drift by up to 1.8 times within an hour, so they could not guard against a slow creep either.

Two stand-alone programs had settled what to measure: a driver for `roam`, and an ideal server.
`strake-bench` now does the work of both. All figures below are from a busy 32-core virtual machine.

## `roam` costs what its driver does

Both ran at once, each against its own server at 1af5ea3: 2 million objects, 100 clients, 0.05 of
peak, 30 s after 10 s of warm-up.

| For each transaction | Driver | `strake-bench` |
|---|---|---|
| Messages sent (in `strake-bench`, half of those both ways) | 7.26 | 7.36 |
| KB received: in all; by an area view; by a route view | 61.4; 42.7; 162 | 62.0; 42.4; 167 |
| Server CPU, µs | 995 | 1,019 |

The driver's random tag on a route became a version and an author, in the same 16 bytes of head. So
the ledger and the audit cover `roam` too.

## `share` is `yard` in another layout

Keeping the runs, plans and checks of `yard` meant that every check holds for `share` unchanged. The
price is that the ids of all four batches of parts are in the assembly, masked, and not each in the
batch before. A store sees the same thing: six dependent steps, and no id in any object.

Its homes shrink only when the model is too small for them. Eight interleaved homes span about 14 MB of
pages, against a cache of 8 MB, and homes scaled in proportion would fit and hide that.

## The floor against the ideal server

The floor's figure over the ideal's, as the median and range of three pairs, at the standard size.

| | Edit p50 | Server CPU | Client CPU |
|---|---|---|---|
| `yard` at peak, in turn | 1.04 (0.91-1.09) | 1.05 (0.87-1.06) | 1.12 (1.00-1.13) |
| `roam` at 0.15, both at once | 1.01 (0.85-1.01) | 1.03 (1.02-1.21) | 1.05 (0.96-1.06) |

Exchanges agree to 1% and bytes to 1% in `roam`. In `yard` the floor receives 1.5 KB against 1.6.
The host was too noisy for any p99 to count. In three other `yard` pairs, under more load, the
floor's edit p50 was 1.4 to 3.4 times the ideal's; we take that for noise, and did not prove it.

**Client CPU in `yard` misses the aim of 10%,** by about 11 µs. Planning, recording and the floor's
record of what it caches explain up to half of that. Strake's clients pay for the first two as well.

| Tried | Result |
|---|---|
| A mutex for each page, to keep ThreadSanitizer quiet | 356 samples in locking against 249 in the floor's own code. Relaxed atomic words replaced it. |
| XXH3 to read the cache, as the ideal does | Client CPU 15-28% over in `yard`. The ideal is built for AVX-512, and this program is not. |
| A sum of words, with the run prefetched first | 5% over in `roam`, from 16-32% |
| A scoreboard for each core, in place of one | No gain that the noise let us see at peak. Kept, since the new counts multiply the shared counters that a transaction adds to. |

The floor's `roam` takes its misses from a counting model of the standard size: 15.4 KB, in 1.47
fetches for an area and 3.33 for a route. It does not follow the size of the model, so on a small
one compare its times with care.

## Counting

- **Round trips** are counted in the library, since users want them too. A request is stamped with
  the count so far, and waiting for it raises the count to one more. Counting each wait would count
  requests that travel together once or twice, by the luck of their timing.
- **Bytes lacked** need a table lookup for each object read, which would swamp a cached view. So 200
  clients keep one, and use it after the transaction's clock has stopped.
- **System calls** come from a tracepoint, which slows every call on the machine. So `--system-calls`
  is off by default, and `roofline` counts them in a run of its own.
- **The server's allocations** are not counted: nothing outside it can see them.

The test of counts first used ordinary runs. Under ThreadSanitizer on two cores, `roam` fell behind
and read 116 KB a transaction where a fast build read 79, since only the early, cold ones were
counted. It now runs every transaction in turn, and the two builds agree to within 1%. So it has no
conflicts, and does not guard what reruns cost.

## Where Strake stood

At f4dc9bc or just before, ahead of any work on the miss path.

| | Round trips | KB received | KB lacked |
|---|---|---|---|
| `roam`, 2 million objects, at 1af5ea3 | 6.9 | 62 | 14.7 |
| `share`, the test's model: a view; an edit | 4.4; 6.3 | 157 in all | |
| Far: a chain of 60 links | 60 | 957 | 12 |
| Far: 200 lookups; 200 binds | 65; 87 | | |
| Far: an element of the Duplex Apartment; prefetching each level | 10.4; 8.0 | 111; 75 | 11.7 |

A second scan of a file received 105% of its bytes. Of 300 edits a second on one object, 40% were
rerun. With a shared total, 20 far clients kept 1% of their rate.
