# AA5: a guest whose views were shared with a second account got an editor's view expired

**Found by** an independent test of storage, by a model.

**How it showed.** A guest opened 49 views, and a second account joined each. An editor's one view expired, and the
guest kept all of its own.

**Cause.** A state that two accounts viewed counted for neither, so that a guest could not have another's view expire
by viewing the same state. With no account to blame, the oldest state went.

**Fix.** A state counts for every account that views it. Of the states of the account that keeps the most, those that
it shares with an account that keeps far less go last (`Snapshots::sparing_the_modest`).

**Test.** `Guests.AA5*` fails without the fix. In it the guest also views the victim's state. In the first script the
guest's views now expire, and the editor's lives.

**Cost.** Choosing also weighs each account that shares a state with the one that keeps the most.
