# A successor that is ready

## Handshakes before the pause

A switchover stopped commits for 0.23 to 0.60 s on separate machines. A failover hides 2,000 handshakes in its wait for old leases, but a
switchover has no such wait.

The primary now warns its clients while it still serves, one each 0.5 ms. Each greets the heir, which keeps the `Hello` waiting. A count of
those that wait, sent back by the heir, was rejected: one slow client would hold every switchover to its time limit.

Three switchovers each, with 2,000 clients at a tenth of peak, on one machine:

| | From stopping to serving | Longest gap between commits | Edit p99 in that second |
|---|---|---|---|
| No warning | 81 to 149 ms | 114 to 158 ms | 302 to 461 ms |
| Warning | 29 to 33 ms | 51 to 62 ms | 159 to 214 ms |

On separate machines the median gap stayed at 0.27 s, and the goodbyes still took 100 to 140 ms. The suspect is that each client goes through
its whole cache as its session ends, and 250 of them share one thread there. That was not tested.

## A warm cache

The log brings a standby only the pages that are written.

| Option | Why not, or why |
|---|---|
| The primary sends the id of each page that it reads | It adds work to every fetch. Not built |
| The primary sends its list, round and round | It cannot know how fast a standby reads. Not built |
| A standby asks for a bitmap of 4,096 pages at a time | Built. It paces itself, and rests three times as long as it reads |

A standby reads at most 3,200 pages a second, so filling a large cache from nothing takes many minutes. It has been tested in the simulator
only, and what it gains after a failover has not been measured.

## Under systemd

The manual's steps were run on three network namespaces, as an ordinary user, under the unit's filter of system calls. No member could
have run etcd: `setpriv`, which tied etcd's life to the server's, calls `capset`, and the unit forbids that. The server now makes that tie
itself. The steps then worked as written. systemd itself, and the unit's read-only mounts, were not run.

## A backup from a standby

This is not built. A backup is a client's view, and a standby runs no core. A core on a standby's store would have to be kept from ever
appending, by every feature that has a timer. A second way to read a backup, over the members' port, would repeat the logic for revisions.
