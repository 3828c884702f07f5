# An add was lost when the update then created its object

**Found by** an independent test of the clients, by a model. It is in 0.3.0.

**How it showed.** After adds on four other pages, an update added to a reserved id and then gave it to `create_at`. It committed without that add. The manual promises `NotFound`.

**Cause.** The client left the check of so late an add to the server, and the new object replaced the add before the server saw it.

**Fix.** That of [LE2](LE2-a-lone-add-got-conflict.md), with its cost: the client looks first.

**Test.** `AddRules.OneToAnObjectThatIsCreatedOnlyLaterIsNotFound`, which failed without the fix.
