# `lost --erase` destroyed the page of check-outs

**Found by** the review in journal 115, by a model.

**How it showed.** If both copies of the check-outs were damaged, `--erase` freed their page. Nobody could learn who had had what, even if the disk recovered.

**Cause.** It was the one page that was not set aside, since a check-out cannot come back once others may have changed its objects.

**Fix.** It is set aside like any other. Once it reads, `--put-back` prints each check-out's owner, label and ids, and only then frees it.

**Test.** `Machine.unread_check_outs.erasing_keeps_their_page_in_case_it_reads_again`, which fails without the fix.

**Left.** The image in the page file is kept. The second copy, in `state`, is still replaced by the next one.
