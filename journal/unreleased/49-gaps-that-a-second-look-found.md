# Gaps that a second look found

**Problem.** The fixes of entries 29 to 36 left cases open. Each of those below was shown with a real
server, and has a test that failed before its fix. None of the rejected options was built.

## A bind that presumes

A `bind` looks through a view, so a function could bind a key, read the work of whoever bound it
meanwhile, and throw. That exception passed through `update`, from a state that never was.

| Option | Verdict |
|---|---|
| Lock the first few binds | A load would hold its first leaf, which in a new index is the only one, and lose as it used to |
| Look again after every read | A round trip for each read, and quadratic for a load |
| Hold the absences in a side update, dropped before the commit | It would close the gap inside the function too, and cure loads that look first. Every read would have to check it |
| **Confirm the absences before an exception passes** | Chosen. It costs only an update that throws. The function itself can still see both |

## An inner update on another `Database`

It committed once for each run of the outer one: 8 times in 9 s. Refusing it always would break programs
that provoke one rerun and then succeed. So it is refused in a rerun, and commits once. Only objects are
compared, so creating in a file that the outer one has scanned is not caught. Inside `begin()` nothing
loops: the outer one gets one `Conflict`.

The first version listed reruns by real thread, and crashed the simulator, whose threads share one.

## Revocations

Only a running server could put one in the archive, and an adopted copy never looked there. Appending
to the archive's log from a command would need its lock and its end. An empty file for each revoked
salt needs neither, and can be read without the log. A copy writes none, or trying things on it would
revoke accounts of the original.

## Waiting for the log

New ids, claims and outcomes waited for every part of any large commit: up to 850 ms to create a file
beside commits of 52 MB, against 55 ms for a write. They now wait only for one that is asked about, is
the claimant's own, or writes something claimed.

## Left as it was

**A lost sector of 4 KiB in the last group.** One force cannot tell it from a torn write, so it takes
either parity of that size (17% more log, entry 29) or a second write. An unforced second write would
survive a kill, but not a power cut, after which the disk has longer to rot. A client that saw the
commit does notice, and stops the server.

**A read error in the cleaner stops the server.** Folding past it would turn an error that may pass into
a lost page.

**Old versions are shared by age, not by account.** The store cannot say which account's views keep
which versions. Counting states instead would expire a yard's young views before a guest's ancient one.
