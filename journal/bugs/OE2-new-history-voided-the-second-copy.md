# OE2: a new history voided the second copy of the check-outs

**Found by** an independent test of [KD10](KD10-one-damaged-page-stopped-every-copy.md)'s fix, by a model. It was never released.

**How it showed.** Their page was rotten in a stopped folder. After `adopt --new-history` every save got `Corrupt`, though the copy was sound.

**Cause.** The history seeded the copy's checksum, lest a new one reuse its commit number.

**Fix.** Only the salt does. Each start and checkpoint compares the copy's bytes instead, and replaces one that differs.

**Test.** `Machine.unread_check_outs.so_they_do_in_a_new_history`, which fails without the fix. It costs nothing.
