# LE6: `scrub-days = 0.5` was refused

**Found by** a reading of the code, by a model.

**How it showed.** The server would not start: "its value must be in quotes".

**Cause.** Only strings and integers were taken from the file.

**Fix.** Any number is.

**Test.** `Configuration.LE6*`. The release before refused its file.

**Cost.** None.
