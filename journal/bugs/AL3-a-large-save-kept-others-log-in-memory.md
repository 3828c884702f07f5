# AL3: a large save kept everyone else's log in memory

**Found by** an independent test of storage, by a model. AA1's fix made it worse.

**How it showed.** With `--memory 512MiB`, 40 editors of 900 KB took 200 MiB. One save of 90 MiB among them made it 1.3 GiB.

**Cause.** A leading part lay in the chunk of memory in which it was logged, and kept all of that until its commit
ended. The rest of the chunk was others' commits, which the backlog no longer counted once they were folded.

**Fix.** From its fifth part on, the reassembler copies a transaction's parts out, if over a fifth of the log since
its first is anything but unfinished parts. The bytes left behind count in the backlog until their group is folded.
Recovery and the archive use the same reassembler.

**Tests.** `StoreLeadingParts.AL3*` fails without the fix. The first script now peaks at 324 MiB.

**Cost.** A large save among busy editors is copied once more. Its first four parts may still keep a chunk each.
