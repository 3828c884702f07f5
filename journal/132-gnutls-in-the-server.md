# 132. GnuTLS for the server's end

**Problem.** TLS took 17% of the server's samples in `roam`, and 13% in `yard`, counting OpenSSL's allocations and copies. By the addresses of the samples, only 5 of `roam`'s 17 points were AES-GCM's loop.
The rest was spread thinly over both of OpenSSL's libraries: parameters looked up by name, controls, and the record layer. A record layer of our own was ruled out, since a mistake there is silent.

## What the libraries cost

[`132-tls-costs.cpp`](132-tls-costs.cpp) has 500 connections in memory. It sleeps, spoils the caches, and times the server's reading of 400 bytes and its writing of a reply.
These are medians in µs, over two to four runs of 3,000 or 4,000 exchanges on a shared Xeon. All use AES-128-GCM.

| | Read | Write 1 KB | 4 KB | 16 KB | Handshake |
|---|---|---|---|---|---|
| OpenSSL 3.0, as it was set up | 6.5-7.8 | 3.5-4.0 | 4.6-5.2 | 8.0-9.3 | 390-450 |
| The same, with one read in place of two | No difference | | | | |
| The same, keeping its buffers | 4.8-5.5 | 3.5-3.8 | 5.2-5.4 | 10.3-10.6 | |
| The same, linked statically | 5.7-6.6 | 3.4-3.7 | 4.3-4.5 | 8.6-8.9 | 360-410 |
| OpenSSL 3.6, linked statically | 5.8-7.5 | 3.2-3.8 | 3.7-4.4 | 4.9-6.0 | 360-380 |
| OpenSSL 4.0 | 6.2-7.6 | 3.6-3.7 | 3.8-4.0 | 5.2-5.3 | 360 |
| OpenSSL 4.0, keeping its buffers | 4.8-5.4 | 3.7-3.9 | 4.7-5.2 | 7.2-7.9 | |
| **GnuTLS 3.7** | **3.1-3.6** | **2.0-2.3** | **2.9-3.2** | 6.3-7.0 | 280-350 |

- **Keeping the buffers,** which I expected to win, speeds reads and slows large writes, since each connection's buffer is then cold. It would also take 80 KB a connection.
- **A newer OpenSSL** has wider AES, and the same fixed cost. It beats GnuTLS only on a whole exchange of far over 16 KB, and Strake would have to ship it and follow its security fixes.
- **It is the code, not the data.** With one connection in place of 500, OpenSSL still took 5.0 and 2.8, and GnuTLS 2.0 and 1.4. So prefetching a connection's state could not have closed the gap.
- Debian has BoringSSL only for Android's tools, and neither picotls nor AWS-LC was to be had as a package. wolfSSL is under the GPL. This kernel has no TLS of its own. None of these was timed.

## In the server

Quarter size at 0.2 of peak, on 2 cores. The builds differ in nothing else, and took turns.

| Server µs a transaction | OpenSSL | GnuTLS |
|---|---|---|
| `share` | 129, 127 | 124, 118 |
| `spatial` | 145, 147 | 137, 140 |

**It saves about 7 µs, or 5%.**

## The decision

The accepting end is GnuTLS, and the dialling end stays OpenSSL, which host programs and Windows have. Each is written once, behind `TlsSession`, and `Channel` has the frames and the socket for both.
The price is a second library in the server's package, which Debian maintains, and that clients gain nothing.

GnuTLS differs in four ways that needed care.

| Difference | Answer |
|---|---|
| It reads the system's policy when it starts, and has no call to ignore it | The program points it at an empty file before `main()`, and starts it later |
| `SSLKEYLOGFILE` makes it write the keys down | Each session has a key log that does nothing |
| It asks for a record's header and body apart | The session reads ahead, so a request is still one system call |
| It names no HTTP request, and takes some strangers' bytes for SSL 2 | The first byte must be a handshake's. `Strangers.WhoDoNotSpeakTlsAreDropped` found this |
