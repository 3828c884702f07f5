# CB1: one tool's check-in ended another's check-out

**Found by** an independent test of 02f84ef, by a model. It was never released.

**How it showed.** One of an account's tools checked a part out. Another checked it out and in. Somebody else then edited it, and the first tool's save overwrote that with no error.

**Cause.** `check_in` named objects, and an account had each object in one check-out at most.

**Fix.** Each call makes its own check-out and returns its number, which alone ends it. `require_check_out` fails a save if that has ended.

**Tests.** `CheckOuts.OfOneAccountOverlapAndEndOnlyByTheirOwnNumbers`, which cannot be written with the old calls. In the simulator, a process's threads share an account.

**Cost.** A tool that loses a number must find it in `check_outs()`.
