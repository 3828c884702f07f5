# E19: a backup held the live server's secrets

**Found by** an independent test of overload and roles, by a model.

**How it showed.** A revoked administrator made a working `admin` URL from an old backup, and stopped the server
with a forged witness.

**Cause.** A backup held all of `keys.json`, and no key could be replaced.

**Fix.** A backup holds the server's identity and a hash of each secret. A restore makes new signing and account
keys, and accepts both the old secrets and those that it derives. `strake rekey` replaces all three keys and forgets
the hashes.

**Tests.** `Credentials.E19ACopyHoldsNoSecretOfTheLiveServer` and `E19EveryKeyCanBeReplacedAndStaysSoAfterARestore`
failed with the earlier program. The first case was rerun and passes.

**Cost.** A new command. After a restore `strake url` prints other URLs. Backups of earlier releases stay dangerous
until the keys are replaced, which changes every URL.
