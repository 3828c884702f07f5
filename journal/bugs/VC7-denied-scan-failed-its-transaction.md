# A denied scan failed its whole transaction

**Found by** two independent tests by a model (VC7, VO8).

**How it showed.** After `scan` of a forbidden file, every later call got the same `Denied`. So a tool could not go through the files and skip those that are shut.

**Cause.** Other reads are denied by a remnant in place of the page. A scan's list of pages is denied by a failure, and the library took every such failure for the transaction's.

**Fix.** Not for that request. It needs the new library.

**Test.** `LimitedCalls.ADeniedScanLeavesAViewOrAnUpdateOpen` fails without it. **Cost.** None.
