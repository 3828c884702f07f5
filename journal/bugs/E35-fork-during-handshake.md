# E35: a forked child hung for ever

**Found by** an independent test of the Python package, by a model.

**How it showed.** About one child in a thousand hung in `connect`, if its parent was shaking hands. Others hung at exit,
if they were forked inside `db.view`.

**Cause.** The child inherited a lock that another thread held: one of OpenSSL's, the reactors', or the client's.

**Fix.** A fork waits for `OpenSslUse`, and the child starts with no reactors. The client's own lock is covered by
`ForkGuard`, the fix of L1.

**Test.** `Machine.forks.*`, which failed without the fixes. Both scripts that first showed it now hold.

**Cost.** A fork waits for a step of a handshake. The host's own use of OpenSSL on other threads is not covered.
