# E21: a session made the server keep what nothing weighed

**Found by** an independent test of overload and guards, by a model. A later one showed the blocked fetches
(Q5).

**How it showed.** Anchors, copies, unread status requests or adoptions took the server to 1.6 GiB and more
under `--memory 512MiB`, and an honest editor was expelled. A fetch that waited for a lock held 16 MB and
weighed 2 KiB.

**Cause.** Notices waited for a reply to ride on. The copy table ignored `--memory`. A report was not weighed.
Adoptions were charged to those who were told. Locks were weighed only once reached. From reading: the
sessions' own shares added up to 16 GiB.

**Fix.** Notices go out when they pile up. The copy table follows the pool. Reports are weighed, and long ones
are shared and paced. Adoptions count against the adopter's account. Locks are weighed as they are asked for.
The shares together have a limit.

**Test.** `Guests.E21*`, `Shares.E21*`, `Shares.Q5*` and `CopyTable.E21*` failed without the fix. The script's
four modes peak at 46 to 151 MiB; only it checks the weight of unread reports.

**Cost.** Under 4 GiB of memory the server tracks fewer cached pages. On a large server the status may wait
some tens of milliseconds.
