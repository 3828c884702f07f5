# Nothing showed that a revoked administrator had the keys

**Found by** an independent test of the cluster, by a model.

**How it showed.** A folder that `cluster join` had made with an account still gave full access once that account was revoked.

**Cause.** A new member needs the keys, and nothing recorded who had fetched them.

**Fix.** The member that gives them records the account and its salt, and tells the others. Once that account is revoked, the cluster has a problem until its keys are replaced.
A later reading, and an independent test of the operator's tools by a model (OC3), found that `dissolve` alone ended the problem, so a single server now reports it too.

**Test.** `Cluster.keys.*`, whose earlier form was an expected failure.

**Cost.** A small file, and four small messages a second.

**Left.** The keys still work until `rekey`: a folder that an administrator made cannot be told from a member that the same person set up. Fetches under 0.3.0 were not recorded.
