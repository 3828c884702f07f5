# VK20: damage that `verify` and `restore` passed

**Found by** an independent test by a model, as two leads.

**How it showed.** `verify` called a database sound whose stored page of check-outs was rotten. A mark in the archive that had become zeros read as "nothing is missing", so a short restore exited with 0.

**Cause.** `verify` built that page as a server does, which takes the second copy in silence. A mark of zeros was taken for one that was just being made.

**Fix.** `verify` reads the stored image itself. Only an empty mark is blank, and one of zeros means that the archive may be short, until a server writes it anew.
A standby also no longer writes back the mark that it has read, which would have made that "may be short" last for good.

**Tests.** `Machine.unread_check_outs.verify_reports_it*` and `Machine.left_archive.if_its_mark_has_become_zeros`, which fail on 0.5.0.

**Cost.** A power cut just as an archive's first mark is written gives a needless exit 23, if the server never starts again. A second copy that is bad is still not reported, since it may rightly be missing, old or torn.
