# Limited accounts in the seeds

**The problem.** No seed of 0.5.0 had a limited account, and two lost updates shipped ([VG1](bugs/VG1-grant-during-a-fetch.md), [VG2](bugs/VG2-denied-fetch-counted-as-locked.md)).

**The design.** From seed 1000 on, those with `seed % 7 == 3` have one to three limited processes, under the crew's faults and in its history. In a cluster, a third of them also read from standbys.
An administrator grants, ungrants and changes a group, through the core's own entry for that.

- Half of a process's steps are the usual worker's, so claims, check-outs, uploads, watches, totals and the index all meet changing rights.
- That worker gives up at a denial, and VG2 needs a transaction that goes on. So the other half catch `Denied`, and *ask* for the right, which the administrator mostly grants within about a round trip.
- The administrator knows only that a change took effect between its asking and its return. So the checks ask whether an account *possibly* or *surely* had a right in some span.

| Check | How |
|---|---|
| No message tells of a forbidden page | Pages, versions, notices, recalls, watches' news, lists and comparisons, against the rights since the session opened. A span from each request would be tighter, but a standby's reply may rightly follow an `ungrant` that returned after the request came |
| What the server sends for a lock is locked | The existing checker of locks, which now knows a denial |
| A client counts as locked only what the server has locked | Each object that a committed update read must be among the locks that its messages show. That needs no look into the library |
| A grant serves later transactions, and an `ungrant` binds them | At each read and commit |

**On the source of 0.5.0,** with only these files added. Its plans lack what other work has added since, so the same numbers now run differently.

| | Of 500 seeds on one server | Of 100 on a cluster with standby reads |
|---|---|---|
| VG1: a page was sent with no lock | 39, first 1004, 1172, 1291 | 7, first 1480, 1753, 2026 |
| VG2: an update read with no lock, and committed | 147, first 1025, 1067, 1074 | 28, first 1102, 1165, 1228 |
| The history itself is not serializable | 9, first 1172, 1746, 2131 | 1: 2530 |

Those count each seed's first three complaints. With only the library's fix for VG2, the second row fell to none of 300 seeds, and the first remained in 15. With `PageSource::find` made to ignore rights, 293 of 300 reported a forbidden page.

**With the fixes,** 11,760 fresh seeds with limited accounts found nothing in the product.

| Mode | Seeds |
|---|---|
| One server | 5,600 |
| `--archive` | 1,400 |
| `--cluster` | 3,400, of which over 2,900 read from standbys |
| `--cluster --archive` | 1,360 |

Two failed, both by a fault of the new workload, whose own edits can be given the `ClaimLost` of another thread's claim. In 15007485 it did not record that, so the checker took that thread's later save
for one that had not been told. In 25002232 it recorded "may have changed" as "has changed". It now records these as the usual worker does, and each seed passed with the same schedule.

**Not covered.** These processes make no revisions, read none and follow no trail. `tests/rules/changing_rights_test.cpp` and `limited_mirror_test.cpp` script those.
