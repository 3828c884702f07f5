# A restore that was made before the server stopped dropped later work in silence

**Found by** an independent test by a model. LA11, a rehearsal without `--trial`, was known.

**How it showed.** A restore was made while the server still ran, to shorten a move. A save and a revocation followed. The restored folder then took the archive over, and served without both.

**Cause.** A restore lists the generations that it replaces, and a list excuses all that they ever do. Whether it lacked anything was judged only when it was made.

**Fix.** It notes in the file `restored` how far the archive and this machine's anchors had seen each history go. Until it has a commit of its own, a start exits with 19 if either has seen one go further.
`adopt --new-history` gives that work up. The same keeps a rehearsal from taking over while the live server is stopped, unless that has taken no change since.

Refusing to restore beside a running server was the other way. It would miss a server that is started again during or after the restore, and the manual's own example restores like that.

A second test (WF1) found that the first fix read only the archive's end. A source that went on beside a full archive shows only in its mark, which now counts too.

**Tests.** `Takeover.IsRefusedToARestoreThatOnlyTheMarkShowsToBeBehind` fails without that. `Takeover.IsRefusedToARestoreThatItsSourceHasCommittedPast`, `IsRefusedToARestoreThatLacksALaterRevocationThoughItStoppedEarly` and `WithNoArchiveIsRefusedByTheMachineThatServedTheSourceSince`. Each fails with the program of 0.5.0.

**Cost.** One more small file, which earlier releases ignore. With no archive, only a restore on the source's own machine is protected.
