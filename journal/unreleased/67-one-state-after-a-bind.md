# One state after a bind, and what a watch tells

## A bind that presumes

Entry 49 left a gap: a function could bind a key, and then read the work of whoever bound it meanwhile.
It could not commit, but it could loop or crash on a state that never was. That entry rejected looking
again after every read, at a round trip each.

Most reads need no second look. A locked read holds from its page's last change until now. If that change
is no later than the state in which the view found the keys absent, the read fits that state too. So the
view's state is a *ceiling*. A cached page above it is fetched instead, and a reply above it makes the
transaction look again in a new view, before the program sees it. An update that has bound nothing pays
one comparison for a page.

Each new view must check all the earlier keys, or two binds could straddle a rename. So a batch keeps the
old view once there are over 1,024. The check before an exception passes is no longer needed, and is gone.

**What it does badly.** A second look costs a lookup for each key so far. A load of many keys that keeps
reading pages which others are just changing pays that each time. We did not measure it.

## Smaller gaps

| Gap | What could go wrong | Now |
|---|---|---|
| Session numbers repeated after a restore | `strake end`, with a number read before it, ended a stranger's session and claims. Ids and tokens carry their epoch, and were safe | A drawn history counts its epochs from its origin. It cannot meet the first history's numbers short of 65,536 restarts. Two restores meet with odds of their restarts in 8 million |
| A forked child had the parent's sockets | A dead parent's locks and claims lasted until its lease ran out | The child closes them. They are known by inode, so nothing has to follow a socket through the dialer and the channel |
| An inner update on another `Database`, in a file that the outer one scanned | It committed once for each rerun, whether it created or wrote | A rerun notes the files and extents that it scans |

## Watches

**Authors** are beside the changes and not in them, so a `Change` is still a pair that programs can
unpack, and 100,000 changes of one commit share one name. The server encodes an author once, and only if
someone watches. It now keeps a closed session until its last commit is visible, to know the name.

**Telling sooner** costs a message for each commit, which is the storm that entry 12 removed. So those
messages have an allowance, shared by account, and past it a watch falls back to the usual pace. In the
simulator, 100 saves at 60 a second arrive as 100 pieces with `within = 0`, and under 17 by default.

**The descriptor** is an eventfd that is readable while `next()` has work, and not only news: a watch
subscribes again only when it is asked, so a reconnection must wake the loop too.
