# 133. A crowd at the door, and a monitor that asks often

Two costs grew with the number of clients, and each fell on one thread.

## Handshakes

**Problem.** A single server's main thread did every TLS handshake, at 0.7 ms each. After a restart, 10,000 clients took 30 s to return on two CPUs.
A cluster's members already had a pool of four for this.

**Now** every server has that pool, with up to eight threads, and the listener has one way to shake hands in place of two.
The listener also stops accepting while 256 handshakes wait for the pool. Otherwise it would fill its 4,096 places for pending clients, and turn away the oldest, whose handshakes are half done.
That second part was found by reading, and not measured by itself.

`reconnect_storm.py` kills the server under a crowd that has caches and watches. One run, with 7 Xeon cores for the server and 7 for the clients:

| Clients | 1,000 | 10,000 |
|---|---|---|
| All are back, s | 1.0 | **1.5** |
| Connections accepted for each | 1.00 | 1.00 |
| The main thread's CPU for each, ms | 0.12 | 0.07 |
| The whole server's, ms | 0.73 | 0.59 |

The target was 5 s on 8 cores. The earlier build was not run on these cores. At 0.7 ms each, its one thread needed at least 7 s.

## `/health` and `/metrics`

**Problem.** Both built the whole status, with a row for each session, claim and check-out and a system call for each socket, printed it as JSON and parsed it again. That took 0.8 s at 5,000 sessions.

**Now** the status has `totals`, the metrics read those, and a monitor's report has no such rows. The sockets are measured only when sessions are listed.

`monitoring_many_sessions.py`, where each session has five claims and a check-out. One run, in ms at the median:

| Sessions | 200 | 2,000 |
|---|---|---|
| `/health` | 2.2 | **2.7** |
| `/metrics` | 2.6 | **2.9** |
| The whole status, which each of them used to build | 14 | 106 |

**It is not quite constant.** The core still looks into each mailbox to count the snapshots, and at each check-out for the oldest, which is about 0.25 µs a session.
A shared count of views would end that, but every view would then write one cache line that all workers share. Monitors are rarer than views.
