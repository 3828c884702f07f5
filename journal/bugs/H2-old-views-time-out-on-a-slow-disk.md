# H2: on a slow disk, ordinary views timed out

**Found by** an independent test of storage, by a model. The fix for E33 caused it.

**How it showed.** Every read of the disk took 45 ms, however many ran at once. All views older than two seconds
shared one reader, at five requests a second, and timed out.

**Cause.** Any read of 40 ms counted as one that views had held up. And nothing bounded a view's wait for its turn.

**Fix.** The server measures how long requests of each size take with no view's read beside them. Views give way only
if a read beside theirs takes twice that. Whatever the reason for giving way, a request goes once it is due: after a
second for one page, and after up to five, half the commands' timeout, for a scan's or a larger one.

**Tests.** `Machine.slow_reads.h2_*`: 64 old views read 20 objects each in under 4 s, and had not finished after 15.
Also `ViewPace*.H2*`. `Machine.slow_reads.e33_*` is E33's first test on the real programs. At 200 reads a second and
beside eight scans, an editor keeps about three quarters of its reads, and 2% if nothing gives way.

**Wrong guesses.** Pacing only large requests would not do, since a scan shrinks its own to one page on a slow disk.
The test of E33 at first gave the editor no cache, which makes its reads bulk ones.

**Cost.** On a contended disk each waiting view now takes about one read a second, so hundreds of them slow editors.
Views that never pause on a slow disk give way for a second or two in every ten, so that it can be measured again.
