# Two tests that hung

The gate failed because two tests ran for 1,500 s under AddressSanitizer. Neither was a fault of the product.

## A wait for bytes that never came

`OnASharedLink.ASavePassesAScan` scanned 21 MB of one letter, and polled with no limit until a tenth of that had arrived. Replies on slow links [are now compressed](207-compressing-on-slow-links.md),
and `bytes_received` counts what crossed the link. A client asks for compression if its round trip is 5 ms or more, and its first measure of that is the handshake. So on a slow or busy machine even the
loopback is a slow link, and any test can meet compression by chance.

Tests that fill a link or count its bytes now use random bytes, of the same sizes as before.

| Test | What compression did to it |
|---|---|
| `shared_link_test`, `slow_link_test` | It hung, or left the link idle |
| `Machine.unfinished_commands`, two tests | They cut the link after a number of bytes, which never came. With a delay of 4 ms in the relay both failed before, and both pass now |
| `Machine.backup_reconnects`, two tests | The same cut. They passed with that delay, but the backup was free to end before the cut |
| `scan_ranges_test`, `test_batches`, `Cluster.failover`, `Known.KC6_replies_exceed_the_memory` | It could hide the bytes or the memory that they bound |
| `Counts.OfADistantClient` | Scattered keys take 12,741 bytes, so their bound falls from 50,000 to 15,000 |

Many copies of one random string compress too, so each object gets its own. `large_test` and `test_cache_folder` had random bytes already. The simulated tests that count bytes run at 0.2 ms, where nothing
is compressed. `Machine.backup_outrun` is unchanged, since its pages are nearly empty by design. It passes when compressed, but is then an easier test.

`under_way` in `tests/support` replaces four polls that had no limit. It fails, and says why, as soon as the task that it watches has ended.

The ten tests of links passed five times each under AddressSanitizer, once under ThreadSanitizer and twice shaken, on four CPUs of a busy machine.

## A lock that came along in a fork

`Fork.L1NoLockOfAnotherThreadComesAlong` hung in 3 of 124 runs. Each time the child was still inside `fork()`, before it could set its alarm:

    SizeClassAllocator64::GetFromAllocator < operator new < cpu_share < Reactors < __run_postfork_handlers < fork

It waited for a mutex of the sanitizer's allocator, held by a thread that had not come along. glibc's allocator takes its locks around a fork, and that of GCC 12's AddressSanitizer does not.
The first guess, `Client::disown`, was wrong: an earlier handler allocates first.

| Option | Verdict |
|---|---|
| Allocate nothing in the handlers | The child's next allocation would hang instead |
| Replace `new` and `malloc` with versions that a fork holds off | It changes every test of the program, and loses the check that `new` and `delete` match |
| Fork only while the other threads sleep | A link's thread wakes on a timer, so this only narrows the window |
| Take the sanitizer's own locks around the fork | Chosen. No test changes its workload |

`tests/support/sanitized_forks.cpp` does that. The runtime does not export the functions, so it finds them in its table of symbols, and warns if they are missing. `api_test` and `c_test` link it, and
`Python.test_safety` preloads it. The other tests that fork are not built with a sanitizer. The parent in `fork_test` now also limits its wait.

| | Hung before | After |
|---|---|---|
| The test, with 20 forks a run | 3 of 124 runs | 0 of 933 runs |
| A program with no Strake in it, which forks while a thread allocates | 5 of 200 forks | 0 of 5,000 forks |

The lock of the sanitizer's quarantine is still not held across a fork. A thread takes it briefly when it ends, and once for each megabyte that it frees. No hang on it was seen.

## The gate's summary

It showed the last 25 lines of a hung test, which were its server's stacks. Now it shows the test's last words, and then 40 lines of stacks, with the test's own process first.
