# M2: the store needed `fallocate` and asynchronous reads

**Found by** an earlier independent test, by a model.

**How it showed.** `init` on ext3 said "Invalid argument". With `io_setup` refused, reads failed on a running server.

**Cause.** The C library stands in for `fallocate` with writes of one byte, which `O_DIRECT` refuses. A failed
`io_setup` was an error.

**Fix.** Space is then reserved by writing whole blocks of zeros, and reads are done one by one.

**Tests.** `FileSystem.M2*` failed without the two fallbacks. A database was made, served and verified on a real ext3,
and verified with `io_setup` made to fail. The machine's `aio-max-nr` was not exhausted.

**Cost.** Both fallbacks are slower.
