# U7: a distant reader slowed every save

**Found by** an earlier independent test, by a model.

**How it showed.** A guest 300 ms away kept viewing pages that local editors changed. The median save went
from 0.7 to 303 ms.

**Cause.** Whether to retain a page ignored how slowly its holder answers.

**Fix.** For a minute after taking 50 ms to answer, a session retains nothing in a run of pages that another
has written within a minute.

**Test.** `Guests.U7ThatAreFarAwayDoNotRetainWhatOthersWrite` failed without the fix. The first steps, on the
real server, now pass.

**Cost.** About one save a minute still waits for each such reader, which pays a round trip for those pages.
