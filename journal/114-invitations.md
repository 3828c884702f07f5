# 114. Invitations, and no keys for an account

**The problem.** `join` and `replace` took an administrator's URL, and a member answered with the cluster's keys, from which every account's secret
is derived. So revoking that account ended nothing (KC1), and the manual's own set-up did this with `admin`. A URL could also `vouch`, so a revoked administrator
could put two members that had missed the revocation back in service (KC5).

Release 0.4.0 had answered case by case: a file of who held the keys, shared between members; a flag that withheld them after an account had vouched;
and a round in which one member asked another to confirm an account. Both bugs stayed. A new secret for `admin` raised a problem that lasted until the cluster
was dissolved, rekeyed and copied again.

## Options

| Option | For | Against |
|---|---|---|
| Keep URLs, with a key for each member and new keys without a stop | No shell needed | Every account's secret comes from one key, so a member must have it. Not built |
| The invitation holds the keys | No request for them | It is a lasting secret, in terminals and shell histories. Not built |
| A random token that works once | The least exposure | It must be stored, and `replace` has to work while nobody serves and nothing can be logged. A `join` that timed out could not be repeated. Not built |
| **A keyed hash of the time, good for an hour** | Any member checks it with no state, and a stopped member's folder can issue it | Clocks must agree to within the hour, and it can be used twice |

The hash is keyed with the cluster's secret, so `force` and `rekey` end all invitations. One from the future is refused like an old one: otherwise a member
with a fast clock would issue a lasting secret.

`rights.cpp` is now the one place that says who may give which command. An account may see the status, and switch over while a member serves. It had also been able
to send the request of `dissolve`, which no command offered. The file of holders, the flag, the round of confirmation, its four threads and the log's
count of unsettled revocations are gone.

The invitation is read from standard input only with `--invitation -`. Reading it by default would have hung an old script that sets `STRAKE_URL`, or
swallowed the rest of its input. Such a script now gets an error that names the new step.

## What stays

- Whoever could read a member's folder has the keys until a `rekey`.
- A backup has the server's TLS key (KC3). Members prove themselves to whoever shows that key at a member's address, so its holder, if they control such an address, learns the cluster's secret.
- Earlier clusters have given their keys to an account. The changelog says so, and the status no longer does.

## Tests

`Cluster.keys.*` runs the programs, and `MembersRights.*` checks each command against each credential, with the clock as an input. Four files of tests went with
the record of holders and the confirming of accounts.
