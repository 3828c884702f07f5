# One unreadable page during the first grant shut limited accounts out for good

**Found by** an independent test by a model.

**How it showed.** The first `strake grant` after an upgrade met a damaged page, and exited with 0. Once the page was mended, the account was still denied all that it led to, and no command changed that.

**Cause.** The survey passed over damage, and gave `nobody` whatever it had not found. The server never listed such a page again.

**Fix.** A survey that met damage commits the owners that it found. If any is left, it stays unknown, and the command exits with 12. `strake ls --survey` also looks at the pages of `nobody`, which mends
databases that have met this. So does `strake lost --put-back`, since a survey sees nothing of what is set aside.

**Tests.** `LostOwners.ASurveyThatMeetsDamageFailsAndCanBeRepeated`, `ASurveyMendsWhatAnEarlierOneLeftToNobody` and `WhatIsPutBackAfterASurveyGetsItsOwner`. Each fails with the program of 0.5.0.

**Cost.** While a database has both pages with no owner and damage, nothing can be granted. On an upgraded database, `ls --survey` and `lost --put-back` read all of it each time. The protocol gains a field.
