# MG1, MG2, MG3, MG7: a check-out with no mark passed for checked in

**Found by** an independent test of this release's fixes, by a model. MG1 and MG2 are in 0.3.0.

**How it showed.** An old draft replaced Ben's edit after `lost --erase` gave up the check-outs (MG1), or after a restore or 4,096 later forgets (MG2). After a restore, one
that had been checked in refused saves (MG3). A save that required a new check-out of the file was refused for the old one of its object (MG7).

**Cause.** [MD1's fix](MD1-checked-in-check-out-refused-saves.md) stored losses, so whatever dropped a mark hid a loss, and a restore needed a guess of its own.

**Fix.** The burden of proof is reversed: a save passes only if the server vouches that the check-out stands or was checked in. So it stores check-ins by other sessions,
and a restore brings back just those that it has. Once a commit has passed on such a mark, the client is told and lets go. Gone are the client's count of restores, its state "gone",
and its listings of the table before a commit. What a required check-out covers relies on no other.

**Tests.** `ForgottenCheckOut.MG2*` and `MG7*`, and the three `Machine.ended_check_outs`, all of which failed before.

**Not taken.** Comparing versions, with nothing stored. A file's objects cannot all be read at its check-out, and a restore numbers commits again. Nor could it tell the guide's own
example, in which a second connection saves and checks in, from a loss.

**Cost.** A connection whose check-out another checked in gets a needless `ClaimLost` if it saves none of it during 4,096 more such check-ins. A check-in that throws
`OutcomeUnknown` ends the check. A save that requires nothing is still refused once after a wider check-out, as MD8 demands.
