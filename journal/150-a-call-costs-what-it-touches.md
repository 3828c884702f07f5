# 150. A call costs what it touches

Two costs grew with what a connection holds. Scripts that measure at a usual size and at ten times that had shown both.
The figures are single runs, with the server on 2 CPUs and the client on 5 of a busy machine. Those of 0.4.0 are from the report, on two CPUs in all, so compare the growth and not the times.

## Threads that share a connection

All waited on one condition variable, and each message woke them all.

| Each thread saves its own object | 20 threads | 200 threads |
|---|---|---|
| 0.4.0: client CPU for a save, µs; sleeps | 45; 2.9 | 323 and 804; 42 and 147 |
| Now | 87; 4.9 | 119; 5.7 |
| Now, with a connection for each thread | 60; 1.0 | 43; 1.0 |

| Option | |
|---|---|
| A condition variable in each request | Not built. Replies are one of four things that threads wait for, beside a session, a watch's news and a pause. And another request's answer can bring a deadline forward |
| **Each waiter registers a condition,** which the thread that takes in a message evaluates | Chosen. It covers every kind of wait in one place. It costs a few loads for each waiter, where waking one costs microseconds |

The simulator's link wakes only the waiter that is named, so a lost wake-up shows there as a timeout.
The sleeps that remain are mostly on the connection's one mutex. A message still visits each open transaction and each unanswered request, of which there are at most 1,024 and 8,192.

## Check-outs

A save relies on each check-out of its connection that may cover what it writes. The client did not know a page's file, so every check-out of a file might. It kept them in a list, and searched that once for each.

| The holder's save, with 1,000 and 10,000 check-outs | Of files | Of parts |
|---|---|---|
| 0.4.0, median ms | 6 and 703 | 0.8 and 4 |
| Now | 0.5 and 0.4 | 0.5 and 0.5 |
| The server's CPU with 10,000, ms: 0.4.0; now | 25; 0.2 | Not measured; 0.3 |

| Option | |
|---|---|
| Index them, and go on naming every file's | It ends the square, but both ends still pay for each file |
| Always ask for the files of the pages written | A round trip more, for each extent that is new to the session, for an engineer who holds one file |
| The server tells the client when a check-out ends unexplained | No cost for a save, but a restore and the expiry of marks would each need a new rule |
| **Index them, and ask for files only where that is cheaper:** one request for each 256 check-outs of files | Chosen. A connection with few behaves as before. If a full disk refuses the request, the save names them all |

## The rest of the kind

| Held | Before | Now |
|---|---|---|
| Watches | Each reply updated every watch's place in the history | One mark for the session, which a watch takes when it closes |
| Watches with descriptors | Each reply looked at every one | Only a message that may concern a watch does |
| Claims | Already indexed by page | |

Checking out again what the connection has already still lists all of the server's check-outs.
