# KB6: why keeping an untracked reply made seeds read two states

**Found by** the simulator, in a change that [was taken out](../38-keys-on-the-read-path.md) before any release. Its cause was only guessed.

**By reading,** the guess is a real route. That change called `keep_if_room` while a reply's pages were being taken, which can untrack a copy and so evict it. The list of pages whose evictions cross the message had
already been made. A later part of the same page in that message was then cached as tracked, and the server, told of the eviction, sent no more notices of it.

**Today** a copy is untracked only before that list is made, after the message's last page, or between messages. Shrinking and a notice's redo keep to that too.

**Not done.** The old seeds were not replayed, so the route is not shown to be theirs. Seeds still seldom apply a notice's patch, which rests on `NoticesWithRedo.*` and `N16.*`.
