# LW5, KC2: a restore did not know of a killed `strake user`

**Found by** a comparison of the tests of 0.2.0 and 0.3.0, by a model.

**How it showed.** With the server stopped, a revocation was killed between the log and the archive. A restore brought the account back with no warning.

**Cause.** The command no longer told the archive before it began.

**Fix.** It first puts the revision in [the mark](NH5-the-end-could-not-be-marked.md). A server does so for a change that the archive lacks. A restore that ends at an earlier revision warns.

**Test.** `Machine.killed_revocation.*` failed as an expected failure.

**Cost.** One force for each such command, or 2 s if the archive hangs. A command that fails after that leaves a needless warning until the next change.

**Left.** A restore without the archive cannot know of any later change, and says so.
