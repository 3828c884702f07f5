# AF3: a damaged `accounts` file blocked restores while health was ok

**Found by** reading, by a model, and then shown on the real programs.

**How it showed.** With one byte of the file changed, `/health` gave 200 and `restore --archive` exited with 12.

**Cause.** Only commands wrote the file, and the server never read it.

**Fix.** The server reads it at each survey of the archive, and writes the present accounts there if it is damaged. If
it cannot, it reports a problem.

**What was rejected.** Removing the file once the log has its accounts. A restore that ran meanwhile could then miss
both.

**Tests.** `Credentials.AF3*`, which failed before. The first script failed before the fix, and holds.

**Cost.** One small read a second. It is usually served from the kernel's cache, so rot beneath that is noticed only
later.
