# One break gave a limited account's upload a false `Denied`

**Found by** two independent tests by a model (VF3, VG5).

**How it showed.** The connection broke as an upload began. `append` threw "may not change a page that belongs to no file or index", and nothing was rerun.

**Cause.** The upload claims its record, on a fresh page. The claim was made again in the next session, which had not been handed that page.

**Fix.** If the claim is denied and the batch's update has lost its session, that loss is thrown instead. The batch is run again with a new page. It needs the new library.

**Test.** `LimitedCalls.AnUploadOutlastsABreakAtEachOfItsFirstMessages` fails without it. **Cost.** None.
