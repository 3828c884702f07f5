# O4: `strake lost --erase` left a hole in an open upload

**Found by** an independent test of the operator's tools, by a model. W5's fix caused it.

**How it showed.** A stored chunk of an upload rotted. The command said that nothing was lost. The upload was then
published over a good object, which could never be read, and which the command could no longer name.

**Cause.** It looked for damaged chunks in objects' stubs, and not in uploads' records.

**Fix.** Such an upload is named and erased whole, so publishing it throws `NotFound`. While its owner's claim stands,
the erase is refused. If an upload has ended since the survey, the survey is taken again.

In the first script the claim stands, so the erase was refused and the upload was still published: that is X3.

**Tests.** `DamagedUpload.O4*` fail without the fix.

**Cost.** None.
