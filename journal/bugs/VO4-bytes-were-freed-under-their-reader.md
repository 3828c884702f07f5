# .NET's bytes were freed under their reader

**Found by** an independent test by a model (VO4), and known from the manual (VK19).

**How it showed.** `tx.Write(copy, db.BeginView().Read(mesh))` died of SIGSEGV when the collector ended the view during the call. So did `ToArray()` while another thread disposed the view.

**Cause.** `Bytes` were checked before each use, and nothing kept their memory during it.

**Fix.** Lent memory is read only under a `Loan`, which counts its readers and keeps the transaction from the collector. Whatever frees the memory first refuses new loans, and waits for those under way.
A loan lasts for one copy, and never for a call: `Dispose` must be able to cancel a call that waits for the server. So lent bytes that are passed back to the library are copied first. Scans take a loan for each step's result.

**Cost.** Two atomic operations for each use of lent bytes, three for a scan's step, and one more copy of bytes that go from a read straight into a write. The callback's guard (VO1) adds an allocation.
The machine was too busy to show any of it: in two alternating pairs a read took 35 and 39 ns before and 39 and 42 after, a scan's step 84 and 243 ns against 98 and 142, and a view with one read 718 ns against 901 and 1,154.

**No fix** is possible for a span or a pointer, which the binding cannot follow.

**Tests.** The two `LifetimeTests` in `tests/dotnet`. Without the fix, each ends the process.
