# V3: two checks had been loosened, and two failures excused

**Found by** a review of the tests' history, by a model.

**How it showed.** `fab2daa` turned off the address sanitizer's check for use after return, and `ea25ee6` cut the
store's random walk from 30 seeds to 15. Neither gave a reason. The simulator also excused E38's refusal to start, and
did not require Q2's probe.

**Cause.** With that check, the sanitizer keeps 11 MB of frames aside for each stack, and the simulator has thousands
of fibers. Why the walk was cut is not known.

**Fix.** `scripts/test` turns the check on again. The simulator's programs limit the frames that are kept for each
fiber, in `tests/sim/fiber.cpp`. The walk has 30 seeds. Both excuses ended with the fixes of E38 and Q2.

**Cost.** The simulator takes about half a second for each seed under the address sanitizer.
