# E49: small failures of `init`, `serve`, `verify` and the examples

**Found by** independent tests of the operator's tools and of Python, by models.

**How it showed.** A failed `init` blocked the next. Of two servers started together, one exited with 18 for 16.
`verify` exited with 18 and 15 for a missing `accounts.json` and `keys.json`. The clash check crashed on a foreign
object with the code for a clash, and the editor's undo failed for ever once a number was reused.

**Cause.** `init` left what it had made. A lock that was taken, and a missing file, had no errors of their own. The
examples had not foreseen those cases.

**Fix.** `init` removes what it made if it fails. One that is killed still leaves files, since they cannot safely be
told from a database that has lost some. The lock gives 16 and the missing files 12. The check names the object and
exits with 2, and undo goes past such a step.

**Tests.** `FileSystem.E49AnInitThatRunsOutOfRoomAtAnyFileDoesNotBlockTheNext` and
`Folders.E49VerifyNamesMissingKeysOrAccounts` failed with their fixes taken out. The other `Folders.E49*` take the
first cases' steps on the real programs. The examples have `test_e49_*` in `tests/python/test_examples.py`.

**Cost.** None.
