# WC2: the first start after a restore removed the whole trail

**Found by** an independent test by a model.

**How it showed.** With `trail-limit = 16MiB`, a restored database had none of the 117 edits that its trail had had. Lowering the limit at a restart did the same.

**Cause.** The trail is trimmed by whole volumes. A server makes them a sixteenth of its limit, but a restore does not know the limit, and made one volume of everything.

**Fix.** The oldest volume goes only if thirteen sixteenths of the limit would be left.

**Test.** `StoredTrail.KeepsMostOfALowerLimitThoughItsVolumesAreLarger`.

**Cost.** The trail can be over its limit by one old volume, at most 256 MiB and its index, until newer entries have taken its place.
