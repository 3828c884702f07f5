# Compressing on slow links

## The problem

A cache on disk does nothing for the first start, and the Duplex Apartment gzips to a sixth. But the
server's CPU sets its headroom, and the benchmark's payloads do not compress at all.

## The codec and its unit

Each program's own benchmark, on the model's text:

| | Ratio | Compresses, MB/s | Expands, MB/s |
|---|---|---|---|
| LZ4, by the page | 2.5 | 440 | 2,060 |
| LZ4, 64 KB | 2.9 | 510 | 2,640 |
| Zstandard 1, by the page | 4.2 | 260 | 550 |
| Zstandard 3, by the page | 4.2 | 200 | 450 |
| Zstandard 1, 64 KB (kept) | 5.2 | 330 | 910 |

On a link of 6 MB/s only the ratio counts. One frame for a reply beats one for each page, and also serves
the small parts that following references brings. A stream over the whole connection would do a little
better, but would hold memory for each of 10,000 clients, mix the keys that a backup fetches with users'
bytes, and have to run in order, under the session's latch.

## Who decides

The server sees a full socket whether the link is slow or the client is, and nothing at all behind a
proxy with a large buffer. So the client judges, by how much longer than the shortest round trip each
large reply takes. An average would be tipped by one stall of the server, so replies vote, and only one
that lost 2 ms votes for compression. The threshold is 200 Mbit/s.

The server then guards itself in three ways. Only the first costs a fetch that does not ask: one flag.

1. A fetch that takes locks never asks.
2. The work runs on the scans' threads, which give way to the workers. Each reply is charged for its wait
   as well as its run, against one second a second. So no measure of "busy" was needed: a server with no
   CPU to spare uses the budget up by waiting.
3. A session whose reply did not shrink by an eighth skips 1, 3, 7 and up to 63 replies.

With `strake-bench paths cad`, 30 ms away over 50 Mbit/s, a cold scan of the model as objects puts 0.92 MB
on the link instead of 3.35, and takes 0.36 s instead of 0.90. That includes the first replies, by which the
client judges the link.

Commits are not compressed, since the server would have to expand them on their path.

`bytes_received` still counts the expanded size. Otherwise the pace of a prefetch would follow the link
and not the data, and a count of bytes would depend on the machine's load.
