# LA14: `lost --put-back` undid part of a revert

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** An object that was newer than a revision was set aside. Its file was reverted, and `--put-back` brought the object back.

**Cause.** A revert writes what differs, and the object was in neither state. So the server noted no change to it.

**Fix.** A revert ends by rewriting each of the file's pages that is set aside, whole. `--put-back` then leaves what those lack aside. Refusing the revert was not taken,
since it is a good way to get lost objects back.

**Test.** `Machine.set_aside.a_revert_stands` and `.so_does_that_of_a_dropped_file`, which both failed before.

**Cost.** One round trip more for each revert. Others' claims on such a page refuse it.
