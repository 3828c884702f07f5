# QA9: `dump` left things out in silence

**Found by** an independent test, by a model.

**How it showed.** A database that was moved by `dump` and `load` lost its revisions, check-outs and accounts with no word.

**Cause.** Only the manual said so.

**Fix.** `dump` prints one line, if there are any.

**Test.** `Machine.dump_omissions.revisions_check_outs_and_accounts`, which fails on 0.4.0.
