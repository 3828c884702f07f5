# KC7: nothing said whose revision or check-out was in the way

**Found by** a model's reading of the manual.

**How it showed.** Any writer's revision could grow until the disk was full, and the problem named neither it nor its account. Revoking the account said nothing of what it kept.

**Fix.** The problem names the largest revision and its account. `user revoke` lists the account's check-outs and revisions, from the server or from a stopped folder. As before, the limit drops no revision and refuses no save.

**Test.** `Machine.whose_holdings.*`, from the two expected failures.

**Cost.** `user revoke` makes one more connection. If that fails, the revocation stands, and the command says where to look.
