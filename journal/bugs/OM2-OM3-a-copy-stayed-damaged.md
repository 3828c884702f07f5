# A copy of the store stayed damaged, and counted as checked

**Found by** a model's reading, and then shown in the simulator.

**How it showed.** A sender gives zeros for a block that it cannot read, and relies on the receiver's check to mend that. `can_lose_one` came true though the receiver still had a damaged page (OM2) or damaged receipts (OM3).

**Cause.** A check that ended in a read error counted as done. And it began before the member had caught up, when it asks nobody for repairs. Damaged pages are remembered until then, but receipts are not.

**Fix.** The check begins once the member is trusted, and goes on a second after any error.

**Tests.** `WholeCopy.IsCheckedAgain*` and `WholeCopy.HasItsReceiptsMended*`, which fail without the fix.

**Cost.** The check follows the catching up, so `can_lose_one` comes that much later after a copy.

**Wrong guess.** The zeros themselves give no wrong outcome, since they fail their checksum.
