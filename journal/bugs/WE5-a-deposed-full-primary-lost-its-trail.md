# WE5: a full primary that was deposed lost part of its trail

**Found by** an independent test by a model, of the fix for VJ5.

**How it showed.** All disks were full, and the primary was paused for 3 s. It later listed 1,746 of 4,000 commits, though it had not restarted.

**Cause.** VJ5 was fixed for one of the ways in which a member reopens its store. Each of the others dropped the entries that were waiting for room.

**Fix.** A store that closes with such entries leaves them to the next one that its process opens, unless a copy has replaced the files.

**Test.** `MembersTrails.SoDoesOneThatIsDeposed`.

**Cost.** None.
