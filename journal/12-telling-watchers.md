# Telling 2,000 watchers without making a writer wait

## The problem

At peak the hot page changes 100 times a second. If all 2,000 engineers watch it, that is 200,000
tellings a second, on a network that carries about 60,000 round trips. News must come within 250 ms.

## One answer to every loss

A watch can lose changes in three ways: its program does not ask, the server is swamped, or the
session ends. All three end alike: the watch is forgotten at both ends. When the program next asks,
the client subscribes afresh and only then says "reread". So nothing is replayed from the log, no
state outlives a session, and a watch that nobody looks at costs the server nothing.

## Two ways to fan out

`yard --watch`, 10 s runs on a busy machine, each pair of runs around one without watchers.

| | Edit p99 with | Without | Messages per transaction (0.95 without) | Rereads | News p99 |
|---|---|---|---|---|---|
| Copy each change to each watcher at commit; send every 128 ms (d00da68) | 40 and 1,510 ms | 6.8 ms | 1.39 and 1.61 | 1,884 and 47,124 | 126 ms, then missed |
| Note it once; each session takes its share when it is sent to (dc022a8) | 6.3 and 4.6 ms | 5.0 ms | 1.07 and 1.06 | 0 | 189 ms |

We expected the first to be cheap, since a copy is one append. But a hot commit then visited 2,000
sessions' memory on the core's thread, ahead of every other acknowledgement. In the second, a
commit visits only the watchers that had caught up since the last one.

We also expected news to ride on other messages. With steady news it saved next to nothing, since a
fixed timer always found more to send. Now the timer counts 192 ms from the session's last news.
A session that has had none for that long hears within 64 ms, at a moment of its own.

The second version also has a larger allowance for an interval (a million notes, from 131,072),
which is likely what ended the rereads. We changed all three together and did not measure them apart.

## Shared snapshots

A token is just the name of an open view, with a checksum. The server keeps no table of tokens and
no lease for them, so a crashed coordinator leaks nothing. The price is that the sharing view must
stay open until the others have begun. The cache needed no new rule: a joined view is at an older
state than its client's horizon, as any anchored view soon is.
