# AR2: small erases use up the allowance, until a restart

**Found by** an independent test of storage on full disks, by a model.

**How it showed.** The log had a roomy disk. After an import of 200 MB, with 96 MB unfolded, another program filled the disk
of `pages`. After about 25,400 commits that each erased one scattered object of 200 bytes, every erase and `drop_file` got
`StorageFull`, in 3 of 3 runs. A restart ended that. With 2,000 erases to a commit, none was refused.

**Cause.** In `Store::State::may_erase_beyond` the allowance is `erase_log_bytes` of
backlog weight, and a tiny commit weighs about 8 KB. `erasing_from` is renewed only by a restart, or when the backlog fits
again. The oldest redo cannot fold, so it never fits.

**Fix.** AR4's: the page file has room for all admitted redo, so it folds and no allowance is needed. Where an earlier release
left redo that cannot fold, a commit that empties pages has a second allowance, which small erases cannot use.

**Tests.** `StoreFullDisk.AR2*` failed without the fix.

**Cost.** AR4's. Such an upgraded server may take 72 MiB more memory while it drops files.
