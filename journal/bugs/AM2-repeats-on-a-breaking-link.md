# AM2: on a slow link that kept breaking, a large claim or watch took very long to fail

**Found by** an independent test of this release's fixes, by a model. T1's fix caused it.

**How it showed.** The link was reset every 4 s, which was too soon for the request to cross. With a timeout of 3 s, the
call failed after 33 s, or 52 s in a second trial.

**Cause.** Each lost try left the next one the time that the link had taken, so only reconnecting used up the timeout.

**Fix.** `client::Patience` allows that for three breaks, as reruns do. From the fourth, the first deadline applies.

**Test.** `SlowLink.AM2...` failed before the fix. The trial now fails after 16 s.

**Cost.** A slow request that a fifth try would have carried throws `Unavailable`.
