# A second reading of the changed tests

A test that is wrong may only be replaced by one as strict, and somebody who did not write the change checks that.
This reading covers each existing test, checker and simulator rule that has changed since the commit "Record the six profiles, and list three open bugs",
up to "Trust only the primary's own word on its lease in dissolve". It went by the removed lines, with the authors' reasons as a cross-check.
Nothing was built or run for it, except `remove_rules.py --check`.

Three changes were weaker, and all three are restored. Those that the table leaves out are plainly as strict.

| Change | Verdict | Why |
|---|---|---|
| `ClusterStage::stop_all` cut all power in one instant | Weaker; restored | One test needed that: a standby could checkpoint the commit that the test then erased from its log. But all 28 calls lost the moment in which one member outlives another. Only the two tests that erase a log's end have it now |
| N17's first removal moved to `lock_at_once` | Weaker; restored | The confirmation after a wait remained, with no removal and no test. It now has both |
| C9's removal for updates | Weaker; restored | It also dropped the check that a copy is tracked, so a test could catch it for another reason |
| `CrowdedGate.ASessionThatIsCalledBack...` was deleted | Mechanism gone, then back | The test came back unchanged with the gate's second line |
| Three `StorePages` tests of built images | Mechanism gone | `LivePages` asserts that nothing is built or read, in the tighter of the two memory settings. It relies on `built_bytes`, which no test shows to be above zero |
| `ArchiveReigns`: a primary that wakes | As strict for what a restore reads | It may now add to a file that its successor has left. Every byte that counts is still compared, and the archive is still verified |
| `ArchiveReigns.OnlyTheFiles...` | Mechanism gone | A takeover no longer copies the log file. Three tests cover what it does instead |
| The test of `Helpers`, and its thread in `StoreOnDisk.BorrowedPages...` | Mechanism gone | `Helpers` was added and removed within this span |
| A copy from the primary, cut off by a restart in place of a switchover | As strict | A switchover no longer ends the copy, which a new test shows |
| `FirstCopy.IsFollowedUnaided...`, itself new, now fixes the moment at which a voter dies | Narrower; accepted | It had drifted to a later moment, from which the cluster does not recover unaided. That moment has its own test, and [the manual](../docs/cluster.md#when-more-than-one-fails) says that it needs `vouch` |
| `ExpectedReads.Spare...`, `NeighboursWrites.LetAPrefetch...`, `Locks.ACertifierThatIsBetweenSlices...` | As strict | The old set-ups no longer reach the paths that these test. The assertions are the same |
| A simulated member says that it is in a quorum | As strict | A real one is not taken for a lone server either, since it lists the others |
| The simulator delays indexing in `await_followers` | As strict | There is no indexer to wake late. Groups still pile up, and the core still hears late |
| The lock and wait checkers read new fields | As strict | `has_released_reads` and `review_at` change where the old lock and timer did |
| Two tests of a member without the shared archive | As strict | One no longer waits for `can_lose_one`, now rightly false. The other removes the standbys' new mark, to reach its old message |

## Left open

- `remove_rules.py` does not run N17's removals unless it is named, which was so before. They apply, but nobody has seen them caught. Nor has C9's been run as it now stands.
- `BeforeDissolving.LA5RottenLogIsMended` and `RottedLog.MA4OfTwoMembers...` failed while a simulated connection took
  50 ms longer. Both are unchanged and the delay is gone, but why it mattered is not known.
