# F3: an upload could not be published again after a roll-back

**Found by** an independent test of this release's fixes, by a model.

**How it showed.** With nearly 8 MiB of uploads in an update, publishing one, rolling back and publishing it again gave
`LimitExceeded`.

**Cause.** E42's fix counted the upload's tail twice, and then sent it as a batch, which needed the record that the
update had locked.

**Fix.** A transaction that has carried a tail carries it again.

**Tests.** `LargeUpdate.F3...` failed before the fix. The script was rerun, and holds.

**Cost.** None.
