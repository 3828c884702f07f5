# VR2: one start with a wrong clock erased the trail

**Found by** a model's review, and shown on the installed programs.

**How it showed.** The server started once in the year 2000. When its clock was put right, a history of 100 entries had none.

**Cause.** The oldest volume was dated by the next one's beginning, whatever that said. The same line erased everything at once if the clock was far ahead.

**Fix.** A volume is dated by the first later one whose date is neither before its own nor still to come, and never by less than the span that it may have.
Age counts only once the time of day has run for an hour without a step.

**Test.** `StoredTrail.LosesNothingToAStartWithAWrongClock`, for both directions.

**Cost.** A lower `trail-days` takes effect an hour after the start. A clock that stays years ahead for over an hour cannot be told from a long stop, and still trims.
