# LA11: a rehearsal without `--trial` took a stopped server's place

**Found by** an independent test by a model. [Earlier fixes](LA11-adopt-made-a-second-server.md) covered a running original, and one that had changed since the restore.

**How it showed.** A restore that was meant as a rehearsal was started with the live settings while the original was stopped. It took the archive or the clients, and the original was then refused.

**Cause.** Nothing asked whether a restore was being used as a replacement is.

**Fix.** Until a restore has taken the original's place, a start that would take its address or archive exits with 22 if the restore has been changed elsewhere.
So does one that takes only the archive, if this machine served the original at another address, or if an anchor's lock or the archive's showed the original running during the restore.
`adopt`, `archive set`, `cluster init` and `--replaces` are the operator's word.

**Tests.** The three of `Machine.rehearsal_without_trial` fail without it.

**Cost.** A restore that moves to another address with its archive needs `adopt --current` once, unless it is on another machine and was made after the original stopped.

**Still open:** a rehearsal that is served at the original's own address, or on another machine with the live archive after the original has stopped. `tests/known/LA11_rehearsal_at_the_live_address.py` shows it.
Every file and command is then the same as in the manual's replacement, so nothing can tell them apart.

**The attempt that was undone.** It also refused the original's address to any restore that was made while the original ran. That refused 13 of the 423 tests of restores, which restore first and then
swap the folders, as an operator would to shorten the outage. It still let through a rehearsal that stops the server first. Requiring a flag for every real restore would break every script that restores, and only move the slip to that flag.
