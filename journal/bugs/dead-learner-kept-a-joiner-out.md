# A joiner that died before it had a vote kept the next out

**Found by** a model's reading of the code, and then reproduced.

**How it showed.** The third member took its copy, and never got in sync.

**Cause.** etcd takes one learner at a time, and only a learner's own member removed its seat.

**Fix.** A joiner removes a learner that has been in its way for 20 s.

**Test.** `Cluster.growth.a_joiner_that_died_before_it_had_a_vote_keeps_no_other_out`.

**Cost.** That wait.
