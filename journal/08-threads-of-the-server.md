# The threads of the server

## The problem

The core is one state machine, and everything per byte must happen elsewhere. The plain layout gives
the core a thread of its own. Then each exchange wakes two more threads than it needs to (network to
core, core to network), and each commit four. At peak the server is mostly idle, so those threads
are asleep and every hop pays for a wake-up.

## The layout

| Threads | Do |
|---|---|
| Main | Accepts, shakes hands, checks accounts. A crowd of handshakes delays no session. |
| Network, 5 for each 8 CPUs, [each on its own](25-a-cpu-for-each-thread.md) | TLS, decoding, building replies from memory, encoding. One read or one 64 KiB write for a connection, then the next connection. [Any may send](27-any-thread-sends.md). |
| Core | Fires the timer, and runs the core when events are left over. |
| Log | Forces groups, and passes the result to the core. |
| Cleaners, [4](26-the-cleaner-was-the-limit.md) | The store's maintenance. |
| Readers, 32; scanners, 4 or more | Replies that need the disk; bulk replies. Apart, so that a scan never keeps an edit's page waiting. |

## Who runs the core

- **Its own thread, always** (88c2bec).
- **Whichever thread has events** (kept). If the core is busy the thread leaves its events and moves
  on, so it never waits. After 50 µs of other threads' events it hands over to the core's own thread,
  which under heavy load therefore does nearly all of it.

`yard` without design checks, the server on 8 virtual cores and the clients on 10. The machine's other
14 cores were saturated with builds throughout, and it shows. Each cell lists every run.

| | Server CPU per transaction, µs | Edit p50, ms | Edit p99, ms |
|---|---|---|---|
| Peak, 2,000 clients, 5 million objects: lent | 62, 90, 83 | 1.4, 2.6, 2.4 | 8.9, 14.7, 12.3 |
| same: own thread | 83, 92, 89 | 2.4, 2.1, 2.4 | 13.9, 13.1, 14.4 |
| A quarter of peak, 100 clients, log in memory: lent | 97, 85 | 1.15, 0.98 | 2.7, 2.2 |
| same: own thread | 98, 96 | 1.05, 1.03 | 2.6, 2.9 |

The first pair of runs suggested a large win, and the commit that restored lending (b51d4ba) says so.
The repeats did not bear that out. Lending used less CPU in all five pairs, by 1% to 25%; the
difference in waits is within the noise. It stays because it costs ten lines and never lost on CPU.
At four times peak the clients saturated first, so nothing was learnt there.

## Where the time goes

In a profile at peak, with lending, `sendto` took 16% of the server's CPU (on loopback that includes
delivery and waking the client), `epoll_wait` 9%, `recvfrom` 2%, OpenSSL 8% and futexes under 1%.

- **Asio's `async_wait`** costs an `epoll_ctl` for each message, which looked like a reason to write
  an event loop. It was 1%, so Asio stays.
- **`asio::ssl::stream`** was not tried. The channel drives OpenSSL through a transport of its own,
  because OpenSSL's socket transport raises SIGPIPE, makes a system call for each 16 KiB record and
  reads until the socket refuses.
- **The allocator.** One run each, at peak: 93 µs a transaction with glibc's and 62 with jemalloc,
  which is within the noise above. With the clients saturated, 75 against 49 and 50. The programs use
  jemalloc; the client library leaves the choice to its user.

## What went wrong

- `SSL_want_read` is also true after a handshake has failed, so a stranger who sent garbage kept its
  connection until the 10 s deadline. A test passed, but took 40 s. The channel now asks its
  transport, and the test checks the reason.
- The first program to commit from a static destructor crashed, on a static table in the name tree.
  Everything that the client library shares between connections is now never destroyed.

## The crowd at the door

After a restart at peak, a new connection's first commit took 6-7.5 s. The guesses were the listen
backlog, the check of secrets and the clients' back-off. A profile showed the door's thread busy
throughout in OpenSSL's big numbers: the machine's OpenSSL settings put P-384 first, and we had not
chosen a group. 2,000 clients queued for it, and the newcomer behind them.

| 2,000 clients, 5 million objects, loopback; from the restart's start | First commit, s |
|---|---|
| The system's choice, P-384 | 10.4, 7.4, 7.8, 8.3 |
| X25519 | 2.7, 2.8, 2.7, of which 1.3-1.6 is recovery |

More threads at the door were not tried: they would spend the same seconds of CPU when the returning
clients need it. The price is that a newer OpenSSL's post-quantum default is not used.

The clients that stayed away after a second power cut had a different cause. The port opens before
recovery, so their greetings were acknowledged and then forgotten. With nothing to resend they never
met a reset, and waited out 5-20 s of patience. TCP now probes each second during a handshake.
