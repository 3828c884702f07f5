# A2: a long check was not rerun after a second break

**Found by** an independent test of the core, by a model.

**How it showed.** A view of 8 s, with a timeout of 3 s, met a short restart in each of its first two runs. The second
gave `Unavailable`, with the server up.

**Cause.** The time for rerunning ran from the first failure, and the second run's useful work used it up.

**Fix.** A run that outlasts the timeout and then loses its session starts that time afresh. It does so three times at
most, so that work which outlasts every session still fails.

**Tests.** `OwnOutcome.A2ALongViewIsRerunAfterEachOfAFewBreaks` failed before the fix. The script was rerun, and holds.

**Cost.** Such work takes up to three more runs to fail.
