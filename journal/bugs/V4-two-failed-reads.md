# V4: the simulator took two failed reads for a broken promise

**Found by** seed 70303859, the one failure among 72,000 fresh seeds.

**How it showed.** A client was told that a page is unreadable, in a run with no spell of read errors.

**Cause.** Two single failures happened to strike a page's read and its retry. The server then rightly reports the page,
until it reads again. The simulator allowed that answer only after its own spells.

**Fix.** Two failed reads of pages in a row count as a spell. One failure must still go unnoticed, and the audit must
still read everything back. The seed passes.
