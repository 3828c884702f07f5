# XB2: a namesake could not end a broken check-out that stopped its saves

**Found by** an independent test by a model, of the fix for [VF10](VF10-a-namesake-inherited-check-outs.md), which caused it. It was never released.

**How it showed.** An account that was added again with fewer rights got `ClaimLost`, was told to check the broken check-out in, and got `NotFound`.

**Cause.** A broken check-out stops saves by name, but only its owner could end it.

**Fix.** Any account of that name may check a broken one in, since it holds nothing against others.

**Test.** `Machine.inherited_check_outs.but_it_may_end_a_broken_one_that_stops_its_saves` fails without it. **Cost.** None.
