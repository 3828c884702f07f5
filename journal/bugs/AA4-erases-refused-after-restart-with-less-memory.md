# AA4: after a restart with less memory on a full disk, every erase was refused

**Found by** an independent test of the fixes for storage, by a model. Y1's fix exposed it.

**How it showed.** With 300 MiB of redo unfolded and no room for pages, a start with a quarter of the memory answered
every `drop_file` with `StorageFull`.

**Cause.** Erases could pass the limit on unfolded redo by 72 MiB, counted from that limit. The start had left the redo
250 MB above it. A large commit, or a fall of the limit, could do the same.

**Fix.** The allowance counts from the redo that was there when the first erase needed it, or from less if some has been
folded since.

**Test.** `StoreFullDisk.AA4ErasesGoOn*` failed without the fix. `AA4CommitsThatFreeNothing*` checks that a bound remains.
The script now drops all 111 files.

**Cost.** Such a server may take 72 MiB more while it erases.
