# E37: with slow name lookups, no connection was ever made

**Found by** an independent test of what the code assumes of Linux, by a model.

**How it showed.** With lookups of 5.1 s, none of six connections was made in 55 s.

**Cause.** An attempt gave up after 5 s. Its lookup stayed in the queue of the one thread that does them, and its answer
was thrown away. The queue grew faster than it drained.

**Fix.** All who want a name share the lookup under way, and an answer that outlasts its attempt serves the next.

**Test.** `Machine.slow_lookup.dead_first_name_server`, which failed without the fix. The script that first showed it now holds.

**Cost.** None.
