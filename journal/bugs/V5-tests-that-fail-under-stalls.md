# V5: tests that a stall could fail

**Found by** a model, after CI had refused unreleased work for one failed test whose name was lost. It ran the tests
with real processes about 20,000 times. It stopped their processes for up to 3 s, delayed single threads, and delayed
the forces of one folder at a time. Which test failed in CI is still unknown.

| Test | What could fail it | Now |
|---|---|---|
| `Manual.monitoring` | A slow force left the archive behind, so health rightly answered 503 | Each page starts once the archive has caught up |
| `StuckArchive.LeavesAGapRatherThanFillTheDisk` | It wanted one gap, but the cleaner can overtake a slow archive twice | The count must equal the gaps between the archive's files |
| Two of `Credentials` with damaged accounts | The server had not reached its archive yet. The command should have said so (AG1) | The fixture waits until the archive has caught up |
| `Credentials.K4AChangeThatCannotBeArchivedHoldsAndSaysSo` | It restored while the archive was behind | It waits until that has caught up |
| Python's loop in C over short waits (B5) | A late thread sent the signal after the last of 10,000 calls | Those calls begin once the signal is sent |
| Any test beside `FullDisk` | At exit that script killed the id of a server that had ended, which another process might have taken | Scripts kill only jobs that still run |

**What found nothing.** Random stops of whole processes and short delays of any thread showed no fault. Only long delays
that were aimed at the archive did. `RandomFaults` broke no promise in 390 runs.

**Left as it is.** Python's tests of signals freeze the server, and fail if further stalls keep it silent for 7 s.
Tests with thousands of round trips run out of time if a thread is delayed by 0.3 s at every call.
