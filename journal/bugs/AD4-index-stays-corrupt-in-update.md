# AD4: after a read error had passed, an update still got `Corrupt` from an index

**Found by** a review of the fixes for passing read errors, by a model.

**How it showed.** An update caught `Corrupt` from a lookup, the disk healed, and the same lookup threw again.

**Cause.** `Reader::peek` trusted the remnant that the update already had, where other reads ask the server again.

**Fix.** It asks again too.

**Test.** `W5.AD4*` failed without the fix.

**Cost.** One request for each look at an object that is lost.
