# N1: guests filled the pool for messages, and an editor lost its session

**Found by** an independent test of the core, by a model.

**How it showed.** 500 read-only connections prefetched over one slow link, with `--memory 1GiB`. In 20 s an editor
of another account, who read an object of 8 MB, lost 164 sessions and 12 claims.

**Cause.** The pool ended whichever connection crossed its limit, so the slow ones that held it kept it. Each also
built four replies ahead, however little was left. It is [U3](U3-one-account-takes-all.md)'s kind, in the one pool
that had no shares.

**Fix.** While over half of the pool is in use, a connection builds one frame at a time. If it still runs out, the
rule for the other pools chooses who goes (`server/message_pool`, `core/shares`).

**Test.** `BadClients.N1*` failed without the fix.

**Cost.** A connection takes a mutex when what it keeps changes beyond its own 512 KiB. While the pool is tight,
a connection's reads of the disk do not overlap its sending.
