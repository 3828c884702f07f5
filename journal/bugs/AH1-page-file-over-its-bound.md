# AH1: under lasting overload the page file passes 1.5 times its live bytes

**It is open.** No fix was tried, for lack of time.

**Found by** an independent test under load, by a model.

**How it showed.** Eight clients patched scattered objects with `--memory 256MiB`. The file was level at 1.508 times 1,143 MB
of live bytes, where 0.1.1 gave 1.460. With 730 MB it reached 1.50, and with 304 MB 1.67, which is 51 MB too much.

**Cause.** Not traced. `Slabs::overgrown` allows 1.4 times the peak and four slabs more, and six slabs are kept for a full
disk. Those do not shrink with the database.

**Test.** `Known.AH1*`.
