# BT2: several sessions were ended, though aborting their updates would have done

**Found by** an independent test of the fixes to the server's limits, by a model.

**How it showed.** At `--memory 1GiB`, ten connections each had a claim, and an open update with 17 MB of locks. Another
account committed 400,000 pages. Three of the ten lost their sessions and claims.

**Cause.** The fix of BN3 tried aborts only if one session could make all the room.

**Fix.** The same rule applies to each session that gives way, the greediest first, for its part of what is lacking.
Each frees as much as before, so the pool bounds the same sum.

**Test.** `SharedPool.BT2*` fails without the fix. The first script now holds.

**Cost.** None.

**The rest.** Sessions were still chosen by all that they held, so one with many claims ended although aborting a smaller one's updates would do. The same account and sessions are now
first asked for what aborts alone can free. `SharedPool.BT2AbortsTheUpdateOfASmaller*` failed before.
