# KA19: what was set aside could be lost without a word

**Found by** a reading of the manual, by a model.

**How it showed.** After `lost --erase` on a disk that then recovered, a backup lacked the sound objects and said nothing, and `--give-up` destroyed them.

**Cause.** Neither command looked at what was set aside.

**Fix.** Both first try `--put-back` in a view. If that would bring anything back, `--give-up` refuses, and `backup` exits with 23. If the pages still cannot be read,
the backup says that it lacks them. Nothing can tell a dead disk behind a cache from damage while it stays dead, so `--erase` keeps the images, and only an explicit
`--give-up` destroys those.

**Test.** `Machine.set_aside.a_backup*` and `.what_reads_again*`, which both failed before.

**Cost.** A backup first reads all that is set aside. To be rid of objects that read again, put them back and erase them.

## Errors that pass

`--give-up` judged a page by one try, where `--erase` takes eight. It now takes eight too. `Machine.set_aside.nor_is_what_fails_only*` fails without that.

**Open** (`KA19_giving_up_destroys_a_sound_page`), and no fix can exist. The disk may recover only after the command. Up to then that test does the same as
`Machine.put_back.not_once_they_are_given_up`, which holds 0.3.0's promise that the command destroys such a page and frees its space. Keeping the image in secret breaks that promise,
and lets a later `--put-back` revive what was given up. Asking for a second flag breaks scripts, and only moves the question.
