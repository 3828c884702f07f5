# M5: a CPU quota was ignored, and cleaners overwrote each other's verdicts

**Found by** reading, by a model. Both halves were then reproduced.

**How it showed.** Under a quota of one CPU the server started 94 threads, against 68 on two CPUs. On a full disk, a
cleaner that found every job taken concluded that nothing was out of room, so commits waited instead of being refused.

**Cause.** Only the affinity mask was read. `stuck` and `scarce` were set from each thread's own step.

**Fix.** The number of threads follows the least quota of the process's control groups, and under a quota no thread
keeps to a CPU. While space is short, one cleaner works at a time, and only its steps set `stuck`.

**Tests.** `Machine.cpu_quota`, against a mock of control groups, and
`StoreFullDisk.M5ACleanerThatFindsEveryJobTakenChangesNoVerdict`. Each failed without its fix. Throttling under a
real quota was not measured.

**Cost.** Cleaning is slower while the disk is nearly full.
