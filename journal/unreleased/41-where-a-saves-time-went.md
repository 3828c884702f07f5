# Where a save's time went

**Problem.** On a saturated server saves went from 0.8 to 47 ms, while `top` showed nothing.

| To learn | Chosen | Passed over |
|---|---|---|
| What a commit waited for | The transaction notes the time when its kind of wait changes. The core already knows the time | A trace of every step, which reads the clock at each |
| For whom | The holder or the last client to answer, in its longest wait | All of them, which for a hot page is 1,500 names |
| The wait for a worker | From `epoll_wait`'s return, plus half the time since the last look if no worker slept | Timestamps from the socket: exact, but a control message with each read |
| How busy threads are | The kernel's `schedstat`, read when asked. It also tells a busy thread from one that waits for a CPU | Counting in each loop |
| A session's traffic and round trip | `TCP_INFO`, read when asked | Counters in each connection, and pings |

The wait for a worker leaves out the time that a sleeping worker takes to wake.

A request pays for up to six readings of the clock, and four additions to histograms that are kept for
each CPU. A commit's answer is 36 bytes longer. That is an estimated 0.3 µs, against 50 to 80 µs of server CPU
for a transaction. It was not timed by itself, since runs differ by far more.

`last_waits()` belongs to the thread and not to the connection, which many threads may share. It
describes the last attempt only: an update's function may run other transactions between two of its attempts.
