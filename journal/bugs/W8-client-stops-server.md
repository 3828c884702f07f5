# W8: a client that had read from a copy stopped the real server

**Found by** an earlier independent test, by a model.

**How it showed.** The real server exited with 19 at each start, until that client quit.

**Cause.** A witness named the epoch of the server that gave it. A copy begins an epoch that the real server never
hears of.

**Fix.** A witness is judged by its commit, and by the epoch that made that commit. The signature's low 24 bits name
that epoch, so the wire is unchanged. A witness from the last release is judged as before, since clients stay up
through an upgrade.

**Tests.** `S5.W8AClientThatOnlyReadFromACopyDoesNotStopTheRealServer` failed with the old rule.
`S5.AnOldDiskThatHasReusedTheCommitNumbersStopsToo` guards the other side. The first case was rerun on the real
programs, as was a client of the last release across an upgrade.

**Why the simulator missed it.** It never went back from an old disk to the real one.

**Cost.** 40 bits authenticate a witness, where 64 did, and each guess takes a connection with an account. An old disk
that has reused the commit's number passes once in 16 million times. One that lacks only grants of ids, and no commit,
is no longer stopped by a witness.
