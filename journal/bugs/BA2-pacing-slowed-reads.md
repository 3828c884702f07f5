# BA2: one claim slowed every later read of its session

**Found by** an independent test of [AK3's second fix](AK3-claim-outlasts-a-queue.md), by a model. That fix caused it, and is in no release.

**How it showed.** After one claim, even a released one, reads, prefetches and scans took up to 7 times as long. Over a
round trip of 4 ms, a scan of 38 MB took 1.6 s in place of 0.25.

**Cause.** The window of replies allowed at most 32 MB/s, fell to 8 KiB after 1.5 s of rest, and stayed for as long as the session.

**Fix.** The pacing is undone, at the cost that [BA1](BA1-pacing-ended-healthy-claims.md) gives.

**Test.** None of its own, since it would compare times. BA1's fails if that pacing returns.
