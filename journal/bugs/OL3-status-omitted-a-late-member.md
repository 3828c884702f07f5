# The cluster's status omitted a member that answered late

**Found by** an independent test by a model.

**How it showed.** `cluster status` reported no problem when the member that had one answered over 500 ms after the first.

**Cause.** A member's own problems come only in its own answer, and a missing answer was not noticed.

**Fix.** While a member that the others hear has not answered, the command asks again with twice the patience, for 7.5 s in all. It then reports the silence as a problem. A member that nobody hears costs no more than before.

**Test.** `Cluster.late_answers.of_the_primary`, which fails without the fix. It was an expected failure, and now keeps the member out of reach until the end. `of_a_primary_that_only_a_second_try_reaches` fails without the second try.
