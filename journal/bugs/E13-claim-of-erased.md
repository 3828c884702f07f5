# E13: a claim and an erase of one object both succeeded

**Found by** an independent test of the core, by a model.

**How it showed.** A distant client claimed an object while another erased it, and `held()` was true for an object that
was gone.

**Cause.** Existence was checked only before the claim was asked for.

**Fix.** The objects are read again under the claim, which is released with `NotFound` if one is gone.

**Tests.** `LostClaim.E13AClaimAndAnEraseNeverBothSucceed` failed before the fix. `core/claim_of_erased.py` was rerun,
and holds.

**Cost.** One more round trip if the pages are not retained. W2's fix needs the same read.
