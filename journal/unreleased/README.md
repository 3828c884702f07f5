# Unreleased work

These entries describe commit 02f84ef, which is kept in history only: its code was not released.
It holds a cluster, new calls and rebuilt read and write paths. Its file format 2 and wire protocol 3
are refused. The bug fixes that were taken from it are in [bugs](../bugs), and links to the manual
mean that commit's.

Their faults that the release also had are tracked with the bugs of their kind:

| Entry | Fault | With |
|---|---|---|
| 36, 71 | Two loads that look keys up before binding them conflict | U5 |
| 49 | New ids, claims and outcomes wait for every part of a large commit | A1 |
| 49, 60 | Losing a whole sector of the log's last group loses its commits | W6 |
| 35 | A large commit's early parts escape the backlog's count | Q5 |
| 35 | Asking about another session's unused ids is charged to that session | E20 |
| 60 | One account's staggered views can expire another's design check | U3 |
| 60 | A read error in the cleaner stops the server | E23 |
