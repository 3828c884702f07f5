# E34: a failed allocation aborted the host, and a failed `epoll_ctl` stopped the server

**Found by** an independent test of what the code assumes of Linux, by a model.

**How it showed.** Under `RLIMIT_AS`, `View::read` ended in SIGABRT. The server's half was from reading, and the new test
confirmed it.

**Cause.** The link caught only `runtime_error`, inside a `noexcept` wait and on threads with no handler. The server
made each `Connection` under the guard that stops it.

**Fix.** Each step of a link runs under one handler, which ends that attempt. A channel that has lost a piece sends nothing more.
The reactor waits again after an exception. The server drops a client that it cannot take on, or has no memory to read.

**Test.** `Machine.failed_calls.allocation_in_a_read` and `server_cannot_watch_a_socket`, which failed without the fix.
`client_cannot_watch_a_socket` passed before too. The script that first showed it now holds.

**Cost.** None. A failed allocation elsewhere in the server still stops it, which loses nothing.
