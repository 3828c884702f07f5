# `verify` passed over a history with no files

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A copy that was cut short after making the live history's folder verified.

**Cause.** A folder with no trace of a history was skipped.

**Fix.** It exits with 12, and names the folder.

**Test.** `Machine.short_archives.a_copy_with_an_empty_history_does_not_verify` fails at 34b6c220.

**Cost.** Whoever prunes a whole history must remove its folder too.
