# Overload ended live sessions, and sent all clients to the standbys

**Found by** an independent test by a model (VA1, VA2).

**How it showed.** Beside 2,000 busy connections, a program with 16 reading threads waited 7 to 9 s for a save, and then lost its session and its claim.
In a cluster, every client took the primary for dead and shook hands with both standbys again and again, so that `strake user revoke` failed there.

**Cause.** A fresh message put its whole connection in the backlog, where nothing more was read from it. So heartbeats, Pings and commits waited a round of the backlog for each new view ahead of them.
A task could also be in only one line, so the rest of a long reply waited out the backlog too.

**Fix.** [Only the new transaction waits](../290-only-new-work-waits.md), and the server says that it is crowded.

**Tests.** `Crowd.*` checks the order of a real server's frames. `InACrowd.*`, `Suspicion.*` and `Turns.BehindAreGivenToATaskThatIsInTheBacklogToo` check the rules.

**Cost.** The protocol gains a skippable field, `crowded`. For 3 s after a client has been told so, it takes a second longer to notice a primary that has gone silent.
A view whose reply is held has its snapshot meanwhile. Libraries of 0.5.0 keep their sessions and get signs of life too, but ask for one about five times a second while they wait.
