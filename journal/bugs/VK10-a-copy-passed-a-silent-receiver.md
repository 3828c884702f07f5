# A copy went ahead without its receiver's word on a page that was set aside

**Found by** reading, and then shown in the simulator.

**How it showed.** Only the member that was to be sent a copy could read a page that `lost --erase` had set aside. Its answer was 2 s late, the copy replaced its files, and `lost --put-back` found nothing.

**Cause.** The sender's check gave up on such pages after 2 s, and forgot which it had not settled.

**Fix.** The check lists them. The copy fails, and is tried again, unless its receiver has said of each that it cannot read it, or has no open store. It still goes ahead if nobody could serve without it.

A copy also did not wait for the file by which a restart knows to check it ([OG5](OG5-restart-skipped-a-copys-check.md)). The receiver now forces that before it writes the first piece, and fails the copy if it cannot.
`Cluster.restart_during_a_copys_check.no_copy_is_taken_until_a_restart_would_remember_it` fails without that.

**Cost.** A member that never answers for such a page stays out until its folder is emptied. The sender's log says why.

**No fix** is possible for a disk that reads again only after it was replaced.

**Tests.** `SetAsideOnAll.ACopyWaitsForItsReceiversWordOnThePage`, which fails without the fix, and `ACopyGoesAheadOnceItsReceiverHasSaidThatItCannotReadThePage`.
