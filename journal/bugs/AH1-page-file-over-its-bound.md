# AH1: under lasting overload the page file passed 1.5 times its live bytes

**Found by** an independent test under load, by a model. It is fixed from about 12 GB of live bytes, and open below that.

**How it showed.** Eight clients patched scattered objects with `--memory 256MiB`. The file was level at 1.508 times 1,143 MB
of live bytes, where 0.1.1 gave 1.460. With 304 MB it reached 1.67, and 1.92 under `--memory 2GiB`.

**Causes.** The first guess, that it was only the six slabs kept for a full disk, was wrong.

- An overgrown file waited for a checkpoint only if one was under way. None was due until up to 256 MiB of slabs were
  dead, and the file grew meanwhile.
- A fold is sized by what recent changes cost. After a run of changes that were already folded, one took 8,192 pages.
- The growth ahead of need, a 32nd of the file, came on top of the limit of 1.4.

**Fix.** An overgrown file gets a checkpoint once a 64th of its live bytes, and four slabs, are dead. A fold leaves the rest
of its batch when the file becomes overgrown. Past the limit the file grows only as it must. The first script now gives 1.46,
and 730 MB give 1.49.

**Test.** `StorePages.AH1*`, which fails without any one of the three.

**Cost.** With 304 MB under 2 GiB, overload brought nearly three times as many checkpoints, and the same bytes of pages for each
commit. The machine was too busy to compare rates.

**What was taken back.** Dropping the limit's four slabs of slack made the bound hold from about 500 MB. It also changed when
the smallest files fold, and a snapshot in `StoreKeptLog.H16*` then kept less log than that test requires. 16 MiB were not worth it.

**Open** (`Known.AH1*`). Beyond 1.4 times its live bytes the file holds that slack, six slabs for a full disk, and about five
that are being written or await a checkpoint. A tenth of the live bytes covers those only from about 700 MB. So 304 MB give
1.60, and 49 MB give a file of up to 143 MB. Under 48 MiB the six slabs alone pass the bound, and without them a full disk could
stay full. Smaller slabs for a small database would change the file's format.

**Since AR4 and BD1** the file also keeps room for unfolded redo, whose limit is twice the live bytes, up to 3 GiB. It can reach 9/8
of the live bytes, plus 70 MB, plus 1.3 times the sum of that limit and twice the largest commit. Kept pages count as live (BL2). That is 3.7 times the live bytes up to 1.6 GB of them, and 1.5
times from about 12 GB. These figures come from the code. Those above were measured before, and still apply to redo that adds nothing.

**Tried since.** With the limit on unfolded redo cut to a tenth of the live bytes, all three known tests still fail. `large_saves`
reached 2.6 times. A save that rewrites half the data needs old and new images at once, which is 1.5 times before any reserve. So for a small database no copy-on-write store can hold the bound.
A lower limit also shortens the pause that commits ride out (BD3), so it was not kept.
