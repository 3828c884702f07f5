# W5: a write to a damaged page was acknowledged and could never be read

**Found by** an independent test of storage, by a model.

**How it showed.** A client had a page cached. With the server stopped, a bit of the page's image was flipped. The
client then wrote an object there, and was acknowledged. Nobody could read it, and erase, `drop_file`, dumps and
backups failed for good. After a restart `problems` was empty.

**Cause.** A commit reads no page. The cleaner folded a damaged image and its redo into a blank. Damage was
remembered only in the process that met it.

**Fix.**

- A remnant takes the image's place. It holds the objects put since, and says which serials are lost. Whatever
  treats a page as a whole throws `Corrupt`, so no code can take a remnant for a page with few objects. Clients do
  not cache one.
- The library sent a small change as a patch, which made a whole write depend on the old image. Now only a partial
  write to a chunk is a patch. Before the core accepts a patch or a change to a tree, the store must have the page
  in memory or have just read it.
- Checkpoints list the damaged images.
- A new redo operation clears a page. `drop_file` and `strake lost --erase` use it. The command also mends trees:
  a lost branch costs no key.

Damage that comes after a patch is acknowledged still costs that chunk, as it would cost any other.

**Tests.** `W5*` in `tests/rules/damage_test.cpp`, and `StoreBadImage.W5*`. All fail if a blank takes a damaged
image's place. Some fail without each of these: redo on a remnant, the read before a patch, the checkpoint's list, and the
clear. On the real programs the first case fails on 1af5ea3, and passes now.

**Why the simulator missed it.** It never damaged a page while clients held copies.

**Cost.** Up to 2 KB of log for each small object that is changed in part. A patch or a change to an index waits for
one read if the server lacks the page. The file format and the pages on the wire gain the remnant and the clear.

**What was weighed.** Refusing all writes to a page that has not just been read would put a read in every cold
commit, and the image could still rot before the fold. Erasing lost objects one by one can never make a page whole,
since nothing says which it held.
