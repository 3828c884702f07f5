# OG2: leaving an archive erased its warning of a revocation

**Found by** an independent test of [OC2's fix](OC2-archive-that-was-left.md), by a model.

**How it showed.** After a start with another archive, `restore --until` brought a revoked account back with no warning.

**Cause.** That start wrote revision 0 to the mark.

**Fix.** [OD6's](OD6-start-ignored-the-mark.md): no part of the mark ever falls.

**Test.** `Machine.revocation_in_a_left_archive.*` fails without the fix.

**Cost.** None.
