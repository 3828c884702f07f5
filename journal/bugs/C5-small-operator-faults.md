# C5: five small faults of the operator's tools

**Found by** an independent test of backups and archives, by a model.

**How it showed.** `user revoke` failed on a full disk. `verify` failed on a read-only mount. The copy of a damaged
archive file filled its disk. `metrics = 0` was taken for a host. `016MiB` was read as octal.

**Cause.** In turn: a replacement needed a new file; the store always opened files to write; the whole file was
copied; any text passed for a host; the parser guessed the base.

**Fix.** Room for the accounts is set aside. `verify` opens to read. Only the bytes that are cut are kept, forced
first, and none for a torn write. A bare number is no address, and sizes are decimal.

**Tests.** `FileSystem.C5AnAccountIsRevokedThoughTheDiskIsFull`, `FileSystem.C5ADatabaseVerifiesOnAReadOnlyMount`,
`Archive.C5KeepsOnlyTheBytesThatItCutsOff`, `Arguments.C5NumbersAreDecimalAndNoAddress` and
`tests/machine/operator_faults.py`. The first case was rerun, and all five pass.

**Cost.** One more small file in the database's folder.
