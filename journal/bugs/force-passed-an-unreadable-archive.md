# `cluster force` passed over an archive that it could not read

**Found by** a model's reading, in an independent test of the operator's tools.

**How it showed.** With the archive unmounted, `force` went on with no word, though the archive might have confirmed commits that the folder lacked. For an archive that hung, it refused.

**Cause.** A read error counted as "no proof".

**Fix.** It refuses until the archive can be read, or the operator has run `strake archive skip` or added `--anyway`.

**Test.** `Cluster.force_beside_a_hung_archive.one_that_cannot_be_read_must_be_skipped`, which fails on 0.5.0.

**Cost.** One more command, when the archive was lost with the other members.
