# E29: the library passed limits of its own server

**Found by** independent tests of the core, of views, of the library and of overload, each by a model.

**How it showed.** An update over 14,000 files, 100 threads that prefetched behind one lock, or a million ids on one page
ended the session with "the client broke the protocol", and its claims with it.

**Cause.** The limits on waiting requests and on a message's size were the server's alone. It also counted the steps
that it made itself, one for each file, against the client.

**Fix.** The limits are in `model/limits.hpp`, for both ends. Prefetches and scans ask ahead only while the session has room,
and a page's objects are asked for in pieces. Every request passes `Session::refusal`, so what is left fails as one call:
requests that pile up after timeouts are `Unavailable`, and over 8 MiB of redo for one page is `LimitExceeded`. The server's
own steps ended with the fix of E28.

**Test.** `E29.*` in `tests/rules`. Those of a million ids, of redo, of threads and of requests that nobody waits for failed
without the fix. The four scripts that first showed it now hold. The simulator's workloads are too small to reach these limits.

**Cost.** A transaction that creates and erases a million objects near one other is refused, though it changes nothing.

**Wrong guess.** The first test of abandoned requests used only commits, and passed without the fix. It asks for their outcomes too.
