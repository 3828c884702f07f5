# .NET's bytes were freed under their reader

**Found by** an independent test by a model (VO4), and known from the manual (VK19).

**How it showed.** `tx.Write(copy, db.BeginView().Read(mesh))` died of SIGSEGV when the collector ended the view during the call. So did `ToArray()` while another thread disposed the view.

**Cause.** `Bytes` were checked before each use, and nothing kept their memory during it.

**Fix.** Lent memory is read only under a lock on its transaction's handle, which also keeps that from the collector. Whatever frees the memory first revokes it, and then waits for the lock.
The lock lasts for one copy, and never for a call: `Dispose` must be able to cancel a call that waits for the server. So lent bytes that are passed back to the library are copied first. Scans take it for each step's result.

**What failed.** The first fix (e2c69569) counted readers with atomic operations. An independent test by a model broke it twice:

- WD5: on Mono, `Thread.Abort` from another thread left the count raised, and `Dispose` then spun for ever. `lock` is safe against that.
- WD4: a read that came between `Release`'s revocation and its call got bytes that passed their check. A stamp is now taken before the call that lends, and nothing is lent during a call that frees.

**Cost.** A lock for each use of lent bytes, two for a scan's step, and one more copy of bytes that go from a read straight into a write. The callback's guard (VO1) adds an allocation.
In three alternating pairs on a busy machine, a read took 34 to 41 ns before and 33 to 41 after. A file's scan took 88 to 108 ns a step before and 143 to 190 after, and an index's 97 to 151 against 164 to 222. A view with one read did not change.

**No fix** is possible for a span or a pointer, which the binding cannot follow.

**Tests.** The two `LifetimeTests` in `tests/dotnet`. Without the fix, each ends the process. `CallbackTests.AbortingAReaderAtAnyPointLetsItsViewEnd` hangs with the first fix.
