# E55: a full disk forgot that it was old

**Found by** a reading of the code, and shown by an independent test, by a model.

**How it showed.** A client showed a full disk to be old. The server exited with 18, and its next start served stale
data.

**Cause.** The only record was a new file.

**Fix.** With no room for that file, a note goes into the block that `address` already has. The folder is marked
before the server drains, and the exit code is 19 even if that fails.

**Tests.** `FileSystem.E55AnOldDiskIsMarkedThoughItIsFull` failed without the note. The script that showed the bug
holds, once it adopts its copy as current.

**Cost.** `strake adopt` clears either record. Removing `behind` does not clear the note.
