# Journal

Each entry records one design decision or measurement: the problem, the options tried with their
numbers, and the wrong guesses. Entries are numbered roughly in the order written, and describe the
code as it was then. The [manual](../README.md#manual) describes it as it is now.

Labels such as P1 are [promises](../docs/promises.md), S1 and N1 are
[rules](../docs/internals/rules.md), and T1 is a [target](../docs/performance.md).

[bugs](bugs) has a file for each bug that was fixed, with its cause and its test.
[unreleased](unreleased) has the entries of earlier work that was never released.

## Where it began

- 01 [The main job, one server, and what Strake takes from EOS](01-the-job-and-the-lineage.md)
- 14 [The baseline](14-the-baseline.md)
- 15 [Certification stalls](15-certification-stalls.md)
- 16 [Lock and callback storms](16-callback-storms.md)
- 17 [Commit log pressure](17-commit-log-pressure.md)
- 18 [The bottleneck, as it moved](18-the-bottleneck.md)

## Caches and reading

- 02 [Every message discloses everything](02-disclose-everything.md)
- 37 [Merging the read path](37-merging-the-read-path.md)
- 38 [Keys on the read path](38-keys-on-the-read-path.md)
- 39 [The read path, measured](39-the-read-path-measured.md)
- 41 [A short cut to the newest image](41-a-short-cut-to-the-newest-image.md)
- 42 [Notices with their redo](42-notices-with-their-redo.md)
- 65 [A cache of what is read](65-a-cache-of-what-is-read.md)
- 70 [Giving up retention cheaply](70-giving-up-retention-cheaply.md)

## Locks and contention

- 03 [Object locks at the price of page locks, and ids that are never reused](03-locks-and-ids.md)
- 23 [Relays of writers](23-relays-of-writers.md)
- 45 [A rerun wins](45-a-rerun-wins.md)
- 46 [A writer's wait stays its own](46-a-writers-wait-stays-its-own.md)
- 47 [Locks that nobody else wants](47-locks-that-nobody-else-wants.md)
- 48 [Overload is a plateau](48-overload-is-a-plateau.md)
- 49 [Holding a group open](49-holding-a-group-open.md)
- 68 [A backlog waits outside](68-a-backlog-waits-outside.md)
- 69 [Reads that are expected](69-reads-that-are-expected.md)
- 71 [Far first runs take no lock](71-far-first-runs-take-no-lock.md)
- 84 [One backlog for all workers](84-one-backlog-for-all-workers.md)

## Indexes and large objects

- 04 [A tree whose splits abort nobody](04-a-tree-whose-splits-abort-nobody.md)
- 05 [Large objects in small commits, and calls that undo themselves](05-large-objects-and-whole-calls.md)
- 50 [Absences that outlast a split](50-absences-that-outlast-a-split.md)
- 51 [What binds `keys`](51-what-binds-keys.md)
- 66 [The busy end of an index](66-the-busy-end-of-an-index.md)

## The library's calls

- 12 [Telling 2,000 watchers without making a writer wait](12-telling-watchers.md)
- 13 [Python waits in the link](13-python-waits-in-the-link.md)
- 35 [Cancelling in C](35-cancelling-in-c.md)
- 55 [A commit that waits for no receipt: built, and undone](55-no-round-trips-for-the-window.md)
- 63 [Adds that cannot miss](63-adds-that-cannot-miss.md)
- 64 [Check-outs as commits](64-check-outs-as-commits.md)
- 80 [Revisions on today's store](80-revisions-on-chains.md)
- 81 [Revert as an ordinary write](81-revert-as-a-write.md)

## The server's threads

- 08 [The threads of the server](08-threads-of-the-server.md)
- 25 [A CPU for each thread](25-a-cpu-for-each-thread.md)
- 27 [Any network thread may send](27-any-thread-sends.md)
- 73 [A run of pages at a time, and an indexer that does not wait](73-a-run-at-a-time.md)

## Log, pages and memory

- 06 [When to write a page, and where old versions live](06-cleaning-pages.md)
- 07 [Telling a torn log from a damaged one](07-telling-a-torn-log-from-a-damaged-one.md)
- 20 [Old redo stays in the log](20-old-redo-stays-in-the-log.md)
- 21 [Memory that stays put](21-memory-that-stays-put.md)
- 22 [A disk with a ration](22-a-disk-with-a-ration.md)
- 26 [The cleaner was the limit](26-the-cleaner-was-the-limit.md)
- 28 [An even cleaner](28-an-even-cleaner.md)
- 30 [Accounts in the log](30-accounts-in-the-log.md)
- 36 [Setting pages aside](36-setting-pages-aside.md)
- 56 [Slack between the cleaner and the commits](56-slack-for-the-cleaner.md)
- 86 [Whole checkpoints in steps, and a scrub](86-whole-checkpoints-and-the-scrub.md)
- 88 [Room and damage for revisions](88-room-and-damage-for-revisions.md)

## Backups and the archive

- 09 [A backup is a view](09-backup-as-a-view.md)
- 40 [Two rounds of forces, with an archive too](40-one-log.md)
- 53 [The archive takes the log's groups](53-the-archive-takes-groups.md)
- 54 [Where the archive's time went](54-where-the-archives-time-went.md)
- 87 [Backup, restore and verify at size](87-copies-at-the-disks-speed.md)

## The cluster

- 33 [Old disks and the register](33-old-disks-and-the-register.md)
- 34 [The cluster meets one server's rules](34-the-cluster-meets-one-servers-rules.md)
- 57 [A store that follows](57-a-store-that-follows.md)
- 58 [The cluster under the simulator](58-the-cluster-under-the-simulator.md)
- 59 [All in sync, or any two, again](59-all-in-sync-or-any-two-again.md)
- 60 [Hosting a member](60-hosting-a-member.md)
- 61 [The grant and dissolving, modelled](61-the-grant-and-dissolving-modelled.md)
- 62 [Which folder is current, and whose word counts](62-which-folder-and-whose-word.md)
- 76 [The archive across a failover](76-the-archive-across-a-failover.md)
- 77 [Full links and copies](77-full-links-and-copies.md)
- 78 [The cluster on five machines](78-the-cluster-on-five-machines.md)
- 79 [Failovers at peak](79-failovers-at-peak.md)
- 110 [Clients and members as witnesses](110-clients-and-members-as-witnesses.md)
- 114 [Invitations, and no keys for an account](114-invitations.md)
- 115 [No command destroys a last copy](115-no-command-destroys-a-last-copy.md)

## Measurements

- 11 [A benchmark that checks its answers](11-a-benchmark-that-checks.md)
- 24 [Many machines](24-many-machines.md)
- 29 [What the fixes cost](29-what-the-fixes-cost.md)
- 32 [Six kinds of day](32-six-kinds-of-day.md)
- 43 [`share`, `spatial` and `roam` at peak](43-share-spatial-and-roam-at-peak.md)
- 44 [The six kinds of day, with the read path and the work on contention](44-six-kinds-of-day-again.md)
- 72 [What binds `tangle`](72-what-binds-tangle.md)
- 83 [A ledger of the server in `roam`](83-a-ledger-of-roam.md)
- 85 [Three billion objects, for the first time](85-three-billion-objects.md)
- 89 [The stalls at full size](89-stalls-at-full-size.md)

## Testing and the code

- 10 [What the simulator found](10-what-the-simulator-found.md)
- 19 [The promises under real faults](19-the-promises-under-real-faults.md)
- 31 [The gate](31-the-gate.md)
- 52 [Shaking the tests](52-shaking-the-tests.md)
- 90 [Plain words and checked locks](90-plain-words-and-checked-locks.md)
- 91 [Measuring the release](91-measuring-the-release.md)
- 92 [The tests of 0.2.0 that are gone](92-tests-that-are-gone.md)
- 93 [Checking the release of 0.3.0](93-checking-the-release.md)
- 95 [The cluster, checked before the release](95-the-cluster-checked-before-the-release.md)
- 96 [Tests and promises that had been weakened](96-weakened-tests-and-promises.md)
- 97 [Showing the open bugs](97-showing-the-open-bugs.md)
- 98 [Independent tests of 0.3.0, and of its first fixes](98-testing-the-fixes.md)
- 99 [Independent tests of the second set of fixes](99-testing-the-second-fixes.md)
- 100 [The first cases, run again](100-the-first-cases-rerun.md)
- 101 [Independent tests of the third set of fixes](101-testing-the-third-fixes.md)
- 102 [The checks before 0.4.0](102-release-0.4.0.md)
- 103 [One rule for which copy is current](103-one-rule-for-copies.md)
- 104 [The machine remembers what it served](104-the-machine-remembers.md)
- 105 [A trial is another database](105-a-trial-is-another-database.md)
- 106 [The archive belongs to the database](106-the-archive-belongs-to-the-database.md)
- 107 [Requiring the archive](107-requiring-the-archive.md)
- 108 [Who has an archive](108-who-has-an-archive.md)
- 109 [Checks read the disk](109-checks-read-the-disk.md)
- 112 [A protocol that can grow](112-a-protocol-that-can-grow.md)
- 113 [Transaction ids that can be checked](113-ids-that-can-be-checked.md)
- 116 [The gate on two sets of CPUs](116-two-sets-of-cpus.md)
- 117 [A client for Windows](117-a-client-for-windows.md)
- 118 [The .NET package](118-the-dotnet-package.md)
- 119 [Begun work first](119-begun-work-first.md)
- 120 [An independent test of ordinary transactions in 0.5.0](120-testing-ordinary-transactions.md)
- 121 [An independent test of a cluster's operations](121-testing-a-clusters-operations.md)
- 122 [An independent test of anchors and lineages](122-testing-anchors-and-lineages.md)
- 123 [An independent test of the archive's identity](123-testing-the-archive.md)
- 124 [The scripts of earlier faults, run on 0.5.0](124-running-the-earlier-scripts.md)
- 125 [The tests that 0.5.0 changed, checked](125-the-changed-tests-checked.md)
- 126 [The peak before the speed work](126-the-peak-before-the-speed-work.md)
- 127 [Where the time goes](127-where-the-time-goes.md)
- 128 [The optimised build](128-the-optimised-build.md)
- 130 [A reply is made once](130-a-reply-is-made-once.md)
- 131 [As few workers awake as the load needs](131-few-workers-awake.md)
- 132 [GnuTLS for the server's end](132-gnutls-in-the-server.md)
- 133 [A crowd at the door, and a monitor that asks often](133-crowds-and-monitors.md)
- 135 [Live pages](135-live-pages.md)
- 136 [Indexing a group, and folding](136-indexing-and-folding.md)
- 140 [Narrow copies](140-narrow-copies.md)
- 141 [Cheaper notices, and what each exchange is for](141-cheaper-notices.md)
- 145 [A cheaper core](145-a-cheaper-core.md)
- 146 [Which mechanisms against contention pay](146-which-mechanisms-pay.md)
- 147 [One admission control](147-one-admission-control.md)
- 150 [A call costs what it touches](150-a-call-costs-what-it-touches.md)
- 151 [The client's CPU](151-the-clients-cpu.md)
- 152 [Imports of random keys](152-imports.md)
- 155 [One log pipeline, and forcing during a mark](155-one-log-pipeline.md)
- 156 [Stalls stay small](156-stalls-stay-small.md)
- 157 [A view of a revision outlasts a failover](157-a-view-outlasts-a-failover.md)
- 158 [An etcd that never rejoins, and a lease that lapses](158-the-first-etcd.md)
- 160 [Whose a page is](160-whose-a-page-is.md)
- 161 [Where rights are checked](161-where-rights-are-checked.md)
- 165 [A copy from before a restore, at a member's address](165-a-copy-from-before-a-restore.md)
- 166 [A member with a copy of the archive](166-a-copy-of-the-archive.md)
- 167 [Two profiles kept for judging](167-two-profiles-kept-for-judging.md)
- 168 [The faster server under faults](168-the-faster-server-under-faults.md)
- 169 [A second reading of the changed tests](169-changed-tests.md)
- 170 [A cluster on six machines](170-a-cluster-on-six-machines.md)
- 171 [Where the time goes, again](171-where-the-time-goes-again.md)
- 175 [A worker borrows the log's CPU](175-the-logs-cpu-under-load.md)
- 176 [The cost of an exchange, and why it barely moved](176-the-cost-of-an-exchange.md)
- 180 [Posting notices during the force](180-notices-during-the-force.md)
- 181 [Small cuts in the store](181-small-cuts-in-the-store.md)
- 182 [Planning the rate of folding](182-planned-folding.md)
- 185 [Pages that pass the cache by](185-pages-that-pass-the-cache-by.md)
- 190 [A window of updates](190-a-window-of-updates.md)
- 191 [False turns at a hot page](191-false-turns.md)
- 192 [Whose wait a silent or distant client becomes](192-silent-and-distant-clients.md)
- 195 [The client's CPU, again](195-the-clients-cpu-again.md)
- 196 [Imports of keys, again](196-imports-again.md)
- 200 [Readers on a standby](200-readers-on-a-standby.md)
- 201 [What a cluster adds, and what it need not](201-what-a-cluster-adds.md)
- 205 [Forged large objects](205-forged-large-objects.md)
- 206 [The administrator's day](206-the-administrators-day.md)
- 207 [Compressing on slow links](207-compressing-on-slow-links.md)
- 210 [Who changed what](210-who-changed-what.md)
- 211 [A cache in one file](211-a-cache-in-one-file.md)
- 215 [Testing rights, the trail and standbys](215-testing-rights-the-trail-and-standbys.md)
- 217 [The promises again](217-the-promises-again.md)
- 218 [The changed tests, read again](218-changed-tests-again.md)
- 220 [Two tests that hung](220-two-tests-that-hung.md)
- 221 [Shaking the tests before the release](221-shaking-the-tests-before-the-release.md)
- 222 [The promises before 0.5.0](222-the-promises-before-0-5-0.md)
- 223 [Old faults, old data and old programs, checked before the release](223-old-faults-data-and-programs.md)
- 224 [Installing 0.5.0 as a user would](224-installing-the-release.md)
- 225 [Narrower than the last release](225-narrower-than-the-last-release.md)
- 226 [Fresh seeds before 0.5.0](226-fresh-seeds-before-0-5-0.md)
- 228 [The cluster on six machines, again](228-six-machines-again.md)
- 229 [The new calls in each language](229-the-new-calls-in-each-language.md)
- 230 [Measuring 0.5.0](230-measuring-the-release-again.md)
- 231 [A transaction has one set of rights](231-one-set-of-rights.md)
- 232 [Limited accounts in the seeds](232-limited-accounts-in-the-seeds.md)
- 240 [A lost claim asks the server what has changed](240-a-lost-claim-asks-the-server.md)
- 241 [What an administrator ends is kept](241-ended-check-outs-are-kept.md)
- 250 [What a reader of the trail meets at the end of a history](250-the-end-of-a-history.md)
- 260 [Mending the owners that 0.5.0 lost](260-mending-lost-owners.md)
- 270 [A single server requires its archive](270-a-single-server-requires-its-archive.md)
- 271 [A cluster forces the archive's end](271-a-cluster-forces-the-archives-end.md)
- 280 [Testing 0.5.0 and its fixes](280-testing-the-fixes-of-0-5-0.md)
- 290 [In overload, only new work waits](290-only-new-work-waits.md)
- 299 [Where the time goes, before the speed work](299-where-the-time-goes-before-the-speed-work.md)
- 300 [Format 7](300-format-7.md)
- 310 [A claim that is let go](310-a-claim-that-is-let-go.md)
- 311 [The old yard](311-the-old-yard.md)
- 312 [Outages that remain, and what each would take](312-outages-that-remain.md)
- 320 [Copies that collected other people's objects](320-copies-that-collected-other-peoples-objects.md)
- 330 [Commits go first at the disk](330-commits-go-first.md)
- 331 [Where the disk's bytes go](331-where-the-bytes-go.md)
- 340 [What binds `roam`'s bursts](340-roams-bursts.md)
- 341 [Huge pages that last](341-huge-pages-that-last.md)
- 350 [Edits that replace objects and their keys](350-edits-that-replace-keys.md)
- 360 [Large views wait for spare time](360-large-views-wait-for-spare-time.md)
- 368 [The figures of 0.5.0, and its targets](368-the-figures-of-0-5-0.md)
- 369 [Where the time goes, after the speed work](369-where-the-time-goes-after-the-speed-work.md)
