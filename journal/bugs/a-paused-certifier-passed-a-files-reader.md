# A paused certifier passed a file's reader

**Found by** the simulator, seed 382597010 with `--archive`, 25 minutes after "Make a lock that nobody contends for nearly free". No release had it.

**How it showed.** An update scanned a file, and so held its read lock. Another changed two of its objects and committed with no wait. The first then committed on what it had read.

**Cause.** That commit made a hold *catch up* with a locker that is already certifying: the hold joins its granule's queue. The code took it that nothing could be in the way there, which is so for a page
that had one holder, and for an intention that was implicit. But the same call also records the intention for a commit's last reads. If certification had paused between slices, that queued the file's hold
as unblocked, and the next slice skipped it. Outside the simulator a slice has 16,384 shared locks.

**Fix.** Joining the queue always looks for what is in the way. And certifying now asserts that of every wait, where it used to trust the list of those that were blocked. So this kind of mistake stops the server, and gives no wrong answer.

**Test.** `Locks.ACertifierThatIsBetweenSlicesAwaitsTheReaderOfAFileThatItComesToRead`.

**Wrong guess.** That the writer's intention had stayed implicit. A debugger showed that it was taken.
