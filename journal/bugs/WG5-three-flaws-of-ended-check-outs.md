# Three flaws in keeping ended check-outs

**Found by** an independent test of [KA11's fix](KA11-restarted-tool-saved-under-an-ended-check-out.md), by a model. That fix caused the last two, which were never released.

| | How it showed | Cause | Fix | Test, in `EndedCheckOut` |
|---|---|---|---|---|
| WG5 | Ana's tool checked in its broken check-out, could not check out again, and quit. Restarted, it saved over Ben's work | The session that had taken it left no record | Every broken one leaves a record | `SoDoesOneThatItsOwnSessionChecksIn` |
| WG3 | A full disk refused `forget`, so an absent owner's file could not be dropped | Moving the record counted as growth | It is admitted as an erase | `AFullDiskLetsOneBeForgottenAndKeepsIt` |
| WG4 | The record of a dropped file refused a `revert`, and the error's remedy got `NotFound` | A dropped file cannot be checked out | The error also names `check_in`, which works | `TheRefusalNamesAWayOutEvenForADroppedFile` |

Each test failed without its fix.

**Cost.** After every `break`, the account's other connections are refused until it checks the objects out and in again.

**Left.** No command lists or removes the records. That of a dropped file stays until the file returns or the account goes.
