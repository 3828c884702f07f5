# CA11: `strake lost --erase` destroyed sound pages under a read error that lasted

**Found by** reading, by a model.

**How it showed.** A cable, a controller or a cache can fail the reads of some blocks for hours. Nothing tells that from damage, so `--erase`
cleared those pages, and their places were reused. It also erased the sound chunks of each large object that had lost its stub or one chunk.

**Cause.** Erasing was final, and rested on a judgement that cannot be made. BH9, BR1 and BR2 had each made that judgement stricter.

**Fix.** Erasing no longer has to be right. Its commit has the server [set the pages aside](../36-setting-pages-aside.md), and
`strake lost --put-back` returns what reads again. Only `--give-up` destroys anything.

**Tests.** `Machine.put_back.*` uses the real programs, and fails on 0.2.0. `SetAside.*`, `ReturnedCatalogue.*`, `LostNodes.AreAllPutBack` and
tests of `LeftChunks` and `W5Index` run on the simulator. `StoreAside.*` cuts the power.

**Cost.** The room of lost large objects comes back with `--put-back` or `--give-up`, no longer with `--erase`.
