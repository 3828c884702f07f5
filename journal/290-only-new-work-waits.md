# In overload, only new work waits

## The problem

A crowded server made a *connection* wait for each of its fresh messages, and read nothing from it meanwhile. [Live sessions ended, and clients stormed the standbys](bugs/VA1-VA2-overload-ended-live-sessions.md).
A connection's messages are numbered, and each discloses what came before it, so none can overtake another.

## Options

| Option | Outcome |
|---|---|
| Read heartbeats while the connection waits | Needed, but a commit would still wait a round for each view ahead of it |
| A turn in the backlog serves all that has arrived | Not built. A commit still waits a round, perhaps with locks, and a connection with 1,000 threads starts 1,000 transactions in a turn |
| Whatever is ahead of begun work just starts | Not built. Each of a connection's threads lets the others past, so it never waits again, and connections with one thread starve |
| **Take a new view's message in, and hold its reply** | Chosen. The order is kept, the view still gets one turn a round, and all behind it goes on |
| Hold a new update's reply likewise | Not built: it would hold its locks meanwhile. So it waits undisturbed, unless begun work is behind it. Then it starts, and the core's window still limits it |
| Clients back off when a standby names their own server | Not built: that is also what a standby says just before it takes over |

A Ping behind a waiting update cannot be answered, so the server sends a message with no answers, which any library takes as a sign of life.

## A wrong guess

Answering the Pings looked like the whole cure for the storm. But a client that waits then asks five times a second. With 2,000 connections on a starved primary, the workers gave about 300,000 turns
for 15,000 transactions, the line in front grew to a tenth of a second and more, and clients grew suspicious all the same.

So the server's messages now say that it is `crowded`, and a client then allows it a second more. The Ping that renews its session each second is then its only one.

2,000 connections of two threads each, for 45 s. The three members shared one CPU and the clients had two, on a machine that was busy with other work. Each is one run, so only the large differences count.

| | Calls to the standbys a second | Transactions | Sessions lost | `user revoke` on a standby |
|---|---|---|---|---|
| 0.5.0 | 361 | 22,253 | 45 | Failed after 10 s |
| Signs of life alone, which is what a library of 0.5.0 gets | 133 | 15,043 | 0 | 0.3 to 1.8 s |
| With `crowded` | 14 | 29,547 | 0 | 0.3 to 0.5 s |

With two CPUs for the members and one for the clients, signs of life alone did nothing for the storm: 269 calls a second against 273.

A save that must first fetch is a new update, so it still waits one round of the backlog, as it would on a connection of its own.
Beside 600 busy connections, the slowest save of a program with 16 reading threads took 10.9 s before, and it lost its claim. Now it takes 1.5 s, against 1.4 s on a connection of its own.
Beside 2,000 the claim holds too, but a round took 4 to 6 s on that machine, before the fix as well as after.
