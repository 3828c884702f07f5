# VF10: a new account had a revoked namesake's check-outs, whatever its rights

**Found by** an independent test by a model.

**How it showed.** A limited account with no grant listed the check-out of a revoked account of its name, with its label and objects, and checked it in.

**Cause.** Check-outs go by name, and nothing recorded whether one was older than its account.

**Fix.** The accounts record when each was added. A check-out from before that is a limited account's own only if the account may write all of it, and so could have taken it.
Tying check-outs to the account's salt was rejected: a secret is replaced by revoking the account and adding it again, and its engineer would lose them.

**Test.** `Machine.inherited_check_outs.of_a_limited_namesake`, which was an expected failure.

**Cost.** Format 7. An account that was added under 0.5.0 has no date, and keeps what it has. So does one that is added while the clock is behind the check-out's time.
