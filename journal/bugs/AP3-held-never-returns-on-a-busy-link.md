# AP3: `held()` did not return while other threads kept a slow link busy

**Found by** an independent test of recent fixes, by a model. AK2's fix caused it.

**How it showed.** On a link of 512 kbit/s, four threads read objects of 400 KB and a fifth called `held()`. It had not returned
after 90 s, with a timeout of 10 s and one healthy session.

**Cause.** An answer that took over 5 s was asked for again, even past the timeout. While over 5 s of replies are queued,
every answer is that old.

**Fix.** The first question waits its turn, as any request does. Past the timeout, a later one is awaited only for the
5 s in which its answer could count. Then `held()` gives the claim up and says false, as when the server answers nothing. True
would be AK2 again.

**What failed.** At first it threw `Unavailable` and kept the claim. But the release promised that no call of `Claim` throws, so
programs that rely on that would crash.

The bound alone also struck during the connection's own long save, which R5's test caught. There the
question waits in the client, and its answer is recent. An answer's age now counts from when its question was last seen there.

**Tests.** `LostClaim.AP3*` fails without the fix, and takes the place of the known test. `Heartbeats.AP3*` and
`OnAVerySlowLink.R5*` cover the second part.

**Cost.** Asking on so busy a link loses a healthy claim. `ClaimLost` still guards the save. As for every call, the timeout does not run
while the link carries what is ahead of the first question, so the answer can come later than that. An independent test saw 60 to 90 s
after a cut, while a router's queue drained.
