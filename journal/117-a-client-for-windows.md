# 117. A client for Windows

## The problem

A yard's workstations run Windows, and the client ran only on Linux. A trial port of 232 lines, all in `#ifdef`s, ran under wine.
It made a fifth to a half of Linux's saves a second, for reasons unknown, and nobody had read Microsoft's documents for it.
No Windows machine was to be had, so everything here is from wine 8 and from those documents.

## What was built

mingw-w64 cross-builds the C interface as `strake.dll`. The C++ interface is left out, since no other compiler could call it.
`strake_library` takes a folder's `linux/` or `windows/` files beside its own. Eight things differ: the clock, huge pages,
forks, entropy, threads, the calls on a socket, the socket watcher with its dating of packets, and a watch's bell.

**The socket watcher** must be called off and on again from another thread at every round trip, without waking anyone.

| Option | For each round trip | |
|---|---|---|
| The trial's: a thread in `WSAPoll`, woken by a datagram | A datagram, and the thread wakes for it and for the reply | Rejected unmeasured: it undoes the reason for having a watcher |
| Completion ports | Asio could not hand the socket over, except through an undocumented call | Not built |
| `AFD_POLL`, as wepoll and mio use | Undocumented | Not built |
| `WSAEventSelect` on one event, then `WSAPoll` to see who is ready | Two calls and no wake, as with `epoll_ctl` | Chosen |

## What Microsoft's documents say

| Call | Found | So |
|---|---|---|
| `QueryPerformanceCounter` | It counts "the time when the machine was in a sleep state such as standby, hibernate, or connected standby" (*Acquiring high-resolution time stamps*, read in a translation that keeps the English). `QueryUnbiasedInterruptTime` does not | It is the clock of leases |
| `WSAStartup`, `WSACleanup` | Neither may be called from `DllMain`, on pain of deadlock | Asio calls both from static objects, as the trial did. That is switched off, and the first connection starts Winsock |
| `shutdown` | `SD_BOTH` resets the connection if anything is unread, and forbids later reads | `SD_SEND`. The trial could have lost a last message |
| `send` | It may take part of the bytes. `FD_WRITE` comes only after one has failed with `WSAEWOULDBLOCK` | After a short write it sends again, until it is refused |
| `recv` | Zero is a graceful close. Any call enables `FD_READ` again, which is level-triggered | As on Linux |
| `WSAEventSelect` | It replaces the last selection, signals at once for what has already happened, and makes the socket non-blocking. A close gives only `FD_CLOSE` | That is always selected too |
| `WSAPoll` | Errors and hang-ups are always reported. An unsupported flag, or no socket, is an error | Only `POLLRDNORM` and `POLLWRNORM`, and never an empty list |
| `closesocket` | Never beside another call on that socket. By default it does not wait | A socket is closed with its channel, which every caller holds, and after the watcher has dropped it |
| `TCP_KEEPIDLE`, `TCP_KEEPINTVL`, `TCP_NODELAY` | Each takes a `DWORD`. The first two are seconds, since Windows 10 1709 | That is the oldest Windows |
| `TCP_MAXRT` | Seconds of retransmission before the connection ends | It stands for `TCP_USER_TIMEOUT`, which the trial left out |
| Handles | Only 32 bits count | Sockets and the watch's event stay `int` |
| `GET_MODULE_HANDLE_EX_FLAG_PIN` | The module stays until the process ends | As `-z nodelete` |

**Not confirmed:**

- That the counter really goes on through sleep on every machine and hypervisor. Wine cannot show it.
- That `shutdown` ends another thread's `WSAPoll`. The documents do not say, so nothing rests on it: the C interface waits 50 ms at a time.
- That selecting `FD_CLOSE` again signals a close that came earlier. The general rule says so, and the table gives it no call that enables it again.
  If it did not, an idle client would notice the close at its next heartbeat, within a second.
- That several sockets may share one event which resets itself, with no `WSAEnumNetworkEvents`. The documents describe only the other way. It works under wine.
- The numbers of the three options that mingw-w64 10 lacks. Two agree with Go's source. `TCP_MAXRT`'s is from memory.
- The pages of `ioctlsocket`, `SetHandleInformation` and `BCryptGenRandom` were not read, nor those of the calls that Asio makes to connect and to look up names.

**Left out.** Windows does not date packets, or tell of those held behind a lost one. The date only decides when a silent session is given up,
and no read lease rests on it, so a late one is safe. But a slow link that also loses packets will time out sooner.
If the host used the same OpenSSL first, and exits during a handshake, OpenSSL's clean-up could wait for a thread that Windows has ended. That was not tried.

## How much of the slowness is wine's

Client, server and wine's own server shared one CPU, and the database was in memory. A save of 64 bytes took 91-95 µs on Linux and 350-430 µs under wine.

A bare program made the same calls against an echo server. In µs for each round trip:

| | Linux | Wine | Wine adds |
|---|---|---|---|
| `send`, `recv` | 6 | 23 | 17 |
| With a poll between | 6 | 48-53 | 45 |
| And the watcher called off and on | 6 | 72-77 | 68 |
| The same, when the echo comes late enough that the poll must wait | 63-68 | 347-417 | 284-349 |

The first guess, from the third row, was that only a quarter was wine's. But wine's server used 280 µs of CPU for each save, and `perf` showed it in a loop of
`epoll_wait` and `recvfrom`: it seems to spin from the end of a poll until the client next runs. The last row has that too, and is as large as the whole gap. So
the gap in saves is wine's, as far as these figures can tell, and says nothing of Windows. Waiting on an event would avoid it, but that would be tuning for wine.

The gap in cached reads was ours. GCC emulates thread-locals on Windows with a spin lock, which took about 30% of the samples, and each call of the C interface used three.
With one, a read went from 85 to 59-66 ns, a step of a scan from 179-195 to 156-161, and a view from 1,490 to 1,420.

## Linux

The clock and the socket's calls are no longer inline. Before and after, a save took 82-90 and 76-90 µs, and a view 885-922 and 888-897 ns.

But a cached read went from 41 to 44 ns, though nothing on its path had changed. It was not `on_fork` being inlined into the table of handles, which was the first guess.
The new files, sorted among the old, had pushed `view.cpp` into a small unit of the unity build, where GCC inlined more and worse. They now come last, and a read takes 39-40 ns.
The next new file in that folder may do the same again.
