# AB6: Python's `db.close()` did not end the transaction of a running function

**Found by** an independent test of this release's fixes, by a model.

**How it showed.** After `db.close()` on another thread, the function of a `db.view` went on reading from the server.
That of a `db.update` kept its locks until it returned.

**Cause.** The connection did not know of the transaction that it gave to the function. Closing that would not have been
enough, since only the loop that reruns it ends it.

**Fix.** The connection closes it like any other, and withdraws it from the server. The call raises `Misuse`. The
session, which then holds nothing, lasts until the function returns.

**A second fault.** Ctrl-C was lost if it came while the finalizer of an upload or claim waited for the server. Python
prints and drops what a finalizer raises. The exception is now raised again at one of the script's next steps, unless
an enclosing `view` or `update` has raised it by then.

**Tests.** Both `Closing.test_ab6_...` failed before the fix. The script was rerun, and holds.

**Cost.** A `view` whose connection is closed after its last read raises `Misuse`, where it returned its result.
