# A primary whose log reached nobody led on

**Found by** an independent test of the cluster, by a model.

**How it showed.** Its link dropped large packets, as with a wrong MTU. Nothing was committed, and nobody took over.

**Cause.** Heartbeats are small and have their own connection, so the primary seemed sound.

**Fix.** A standby counts how often the connection for the log alone has stalled or broken since log last came. At three it reports that. If one in sync does so and no standby keeps up, the primary lets another take over.

**Test.** `WrongMtu.*` in `tests/rules/cluster`.

**Cost.** None. The takeover comes after about 4 s.

**Not taken.** A time limit on progress would also unseat a primary that sends one large commit over a slow link, and each successor in turn.
