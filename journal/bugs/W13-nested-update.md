# W13: an update defeated the one that enclosed it, at every rerun

**Found by** an earlier independent test, by a model.

**How it showed.** A function called inside `db.update` made its own update of an object that the outer one had read. It
committed 36 times in 30 s.

**Cause.** The server could not know that the outer update was waiting for the inner one, so it overruled it.

**Fix.** An update names those whose functions its thread is in (`Enclose`), and the server fails it with `Misuse`
rather than let it wait for one. The server decides, since only it knows of locks on files and of escalation. An update
on another `Database` is another client's, even on the same thread, and still overrules the outer one.

**Tests.** `Nested.W13AnUpdateThatWouldDefeatOneAroundItIsMisuse` failed before the fix. The steps were rerun from
Python on a real server: `Misuse` after 1 ms, and nothing committed.

**Cost.** A new request, and so protocol 4. The server still accepts version 2. An enclosed update sends one more
message.
