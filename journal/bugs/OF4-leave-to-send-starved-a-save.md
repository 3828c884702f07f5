# OF4: asking for leave to send starved a distant save

**Found by** an independent test of [U4's fix](U4-memory-exceeded.md), by a model.

**How it showed.** Beside a frequent writer, a save of 1.2 MB from 240 ms away ended in `Conflict`.

**Cause.** The further round trip took each run past its grace.

**Fix.** Only a first run asks.

**Test.** `OwnWaits.OF4*` fails without the fix.

**Cost.** A crowd of large reruns can still exceed a small `--memory`.
