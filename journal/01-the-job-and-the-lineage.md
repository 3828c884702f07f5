# The main job, one server, and what Strake takes from EOS

## The job

An engineer reads 100-500 objects of the vessel, changes about 100 and waits for a durable
acknowledgement, while 2,000 others view and edit and design checks run. The number that matters is
that edit's p99 at peak (30,000 views and 4,000 edits a second), with a target of 5 ms. The second
is headroom: the multiple of peak that 8 server cores carry, with a target of 5.

## Why one server

The design size is 600 GB, 80 MB/s of log, about 150 MB/s of pages and 20,000 exchanges a second.
One machine has room for all four, and a server that does no database work carries ten times the
peak on 8 cores. Sharding would add a distributed commit to any edit that touches a top assembly,
and buy capacity that the job does not need. The log is stamped with a history and an epoch, so a
standby can be added by replaying it.

## Taken from that line of work

| From | What |
|---|---|
| EOS | Multi-granularity two-version locking; redo built at clients; only certified work in the log; recovery in one forward scan |
| Callback locking | Read locks kept between transactions |
| Chubby, volume leases | One short lease for a whole cache; invalidations that ride on other messages; a page is readable but not retainable while it is written |
| Thor, Neon | A page is an image plus redo, installed lazily |
| RIFL | Outcomes stored with the commit, by session and sequence |

## Where it departs

- Read-only transactions use snapshots. Two versions cannot spare both a 20-minute check and the
  writers.
- Not every cached page is retained, and a certifier does not wait for ever.
- There are no private logs at the server: a commit's redo waits in memory until it certifies.
- The next two entries cover how locks and reads are represented, which we changed from our own
  first design.
