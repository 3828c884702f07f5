# A watch told of one change twice

**Found by** a model's reading, in an independent test of the core.

**How it showed.** In the simulator, a watch of a file and of an id in an extent that the file got later
listed that object's creation twice.

**Cause.** Ids that lie in a watched file were dropped only as the watch began.

**Fix.** They are also passed over as the news is gathered.

**Test.** `Watches.TellOnceOfAnIdWhoseExtentJoinsAWatchedFileLater` failed without the fix. It was not run
on the real programs.

**Cost.** A watch keeps its list of files.
