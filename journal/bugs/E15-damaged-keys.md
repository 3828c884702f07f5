# E15: damaged keys passed for good ones

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** With one bit of `keys.json` flipped, `verify` passed, health was ok and every URL was refused.

**Cause.** Neither it nor `accounts.json` had a checksum.

**Fix.** Both have one, at format 3, and a server adds them at its first start. A running server reads both files
and reports damage until it is put right.

**Tests.** `Credentials.E15DamageIsAProblemUntilItIsPutRight` failed with the earlier program.
`CredentialFiles.E15EveryFlippedBitIsNoticed` tries every bit. The first case was rerun and passes.

**Cost.** The files cannot be edited by hand. Damage from before the upgrade cannot be noticed. A `keys.json` that is a
link is left without a checksum, with a warning, rather than copied in.
