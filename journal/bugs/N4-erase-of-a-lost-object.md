# N4: during a read error, an object could be erased twice

**Found by** an independent test of the core, by a model. W5's fix caused it.

**How it showed.** While a sector gave errors, `erase` succeeded on an object that had been erased before. Of two workers
that take a job by erasing it, both would win. Erasing a large object there left its 200 MiB on disk.

**Cause.** `erase` gave a lost object up without knowing what it was, though nobody had chosen to give anything up.

**Fix.** It throws `Corrupt`, as a read does. `drop_file` and `strake lost --erase` are the ways to give up, and their
result does not depend on what the page held. Two tests that used such an erase to set the scene now use a cached copy.

**Left.** Those two still cannot free the chunks of a large object whose stub is lost, as `docs/internals/storage.md` says. A sweep
for chunks that no stub lists would free them, and would destroy live data if it overlooked one holder.

**Test.** `W5.N4AnObjectThatMayBeGoneIsNotErasedAgain`, which fails without the fix.

**Cost.** None.
