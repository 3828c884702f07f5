# One transaction could use a small upload twice

**Found by** a reading by a model (the rest of VK17).

**How it showed.** An upload of up to 2 MiB made two objects in one update. With a larger one, the second call got `NotFound`. So a program that was tested on small meshes failed on large ones.

**Cause.** A large upload's record is erased by its first use. A small one has none, and was marked only by a commit.

**Fix.** A transaction knows which small uploads it carries, and a rollback takes them out again.

**Test.** `UploadFault.OneOfAnySizeMakesOneObject`, which failed without the fix. `ManyUploads.R3NorDoesOneThatIsGivenAgainCountAsAWrite` used one twice, and now rolls back in between.

**Cost.** A program that relied on it must upload twice.
