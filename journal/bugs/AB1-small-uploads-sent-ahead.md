# AB1, AB3, AB4: sending uploads ahead broke programs that the earlier release ran

**Found by** an independent test of this release's fixes, by a model. E42's fix caused all three.

**How it showed.** In an update with more than 8 MiB of uploads:

- AB1: if it had locked every index, publishing the next upload threw `LimitExceeded`.
- AB3: two imports of 600 uploads of 50 KB took 35 s each, not 0.8. AE3's fix left 20 s.
- AB4: after a restart, another client's sweep discarded the uploads, and the rerun threw `NotFound`.

**Cause.** Past 8 MiB, the end of each upload was sent ahead in a commit of its own, with a record and a claim. The
earlier release carried all of them in the update, within its 128 MiB.

**Fix.** An update carries up to 128 MiB of those ends, beside its own 128 MiB. So one that fitted the earlier release
sends nothing ahead.

**Tests.** `LargeUpdate.AB1...`, `ManyUploads.AB3...` and `ManyUploads.AB4...` failed before the fix. The three scripts
were rerun, and hold: AB3's takes 1.4 s. The tests that fill the allowance now fill the larger one.

**Cost.** The server accepts commits of 256 MiB, not 136, and holds each in memory. An update with many uploads is as
large a commit as in the earlier release.

**Open.** Past 128 MiB of ends, which the earlier release refused, uploads are still sent ahead. R3 removed AB1's
failure there. Each still takes a commit, and can be swept away as in AB4.

**Not taken.** Counting the ends against the update's own 128 MiB while there is room needs no larger commits. But a
write that came after them would be refused, which is E42 again.
