# AB5: each open scan kept its own record of every write

**Found by** an independent test of this release's fixes, by a model.

**How it showed.** An update merged 200 scans of an index and rewrote the 40,000 parts that they gave. It wrote 8 MB
and took 1.2 GiB, where the earlier release took 13 MiB.

**Cause.** W12's fix gave each scan a record of what every later write replaced.

**Fix.** A transaction's scans share one record, in which a write adds at most one entry. Each scan has only the number
of the moment at which it began. Entries that no open scan needs are dropped as more are added, and all of them when
the last scan ends.

**Tests.** `UpdateMemory.AB5DoesNotGrow...` fails without the fix. Two more guard the sharing: against keeping entries
for scans that have ended, and against dropping one that is needed. The script was rerun, and holds.

**Cost.** One more small allocation for each object that is written while a scan is open.

**Not taken.** Sharing only among scans with no write between their beginnings is simpler, and mends only the script.
