# A look at the log stopped a server that had no descriptors to spare

**Found by** the gate: `Door.SurvivesRunningOutOfFiles` failed once, under ThreadSanitizer on a busy machine.

**How it showed.** The server exited with 18 while the test had taken its descriptors away. With 0.5.0 that happens each time that the lack lasts for a second. The test usually ends sooner.

**Cause.** Once a second a single server opens its log, to see that it has not been removed. It also opens its root, to note how far the log goes. Any failure of either stopped it.

**Fix.** A lack of descriptors has its own error, and both are then tried again later. A file that must be written still stops the server, which keeps descriptors for those by limiting its connections.

**Test.** `StoreDescriptors.AnIdleStoreOutlastsALackOfThem`. The test of the door is unchanged.
