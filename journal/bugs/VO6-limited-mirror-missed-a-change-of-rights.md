# A limited account's mirror was silently incomplete after a change of rights

**Found by** an independent test by a model.

**How it showed.** A mirror followed `commits`. After a grant it got the block's later changes, but never its earlier objects. Commits from while a right was away were passed for good.

**Cause.** The listing leaves out what the account may not read now, and hid the changes to its rights as well.

**Fix.** It throws `TrailGap` at a change that may alter what the account can read, which the manual already answers with "read everything again". A listing of named files is not stopped, since it is denied aloud.

- The trail keeps such a change only as words. Rather than change the format, the server reads them back (`model/grant_events.hpp`), which also works for the trails of 0.5.0.
  Those do not name a dropped group's members, so any `group drop` stops every limited mirror.
- A first version stopped once for each grant, so a new account with 300 rights would have read everything 300 times. A position's step now also says which changes its reader knows of.

**Tests.** `LimitedMirror.*`. Four of the six fail without the fix, and two guard against needless stops.

**Cost.** A limited account's program that lists all commits must handle `TrailGap`. No format changes, and libraries of 0.5.0 are covered.
