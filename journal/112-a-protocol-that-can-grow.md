# 112. A protocol that can grow

## The problem

The server refused any protocol but its own, and the codec refused any byte that it did not expect. So a release that added one field
made every workstation change on the same day. Protocol 5 had already bent its messages to avoid that: a check-out that is only relied on
is named twice, and `lapsed` carries two kinds of number.

Two things pull against each other. A reader must be able to find the end of what it does not know. But the messages of an edit are small
and frequent, and should not pay for that while nothing has been added.

## Options

Only the last was built. The costs of the others are counted from their layouts.

| Option | Cost with no additions | Why not |
|---|---|---|
| A tag and a size on every field, as in Protocol Buffers | 1 or 2 bytes and a branch for each of about 50 fields of a fetch. Sizes of nested structs take a pass for each level | The dearest, and the structs would need numbers on their fields |
| Each end writes the older one's version | Nothing | Every encoding needs the session, yet a watch's `Author` is encoded once for all sessions. One forgotten test of the version ends a session, or is misread |
| A trailer after the message, which says where each addition belongs | Nothing | Both ends must count the structs that they pass, and a refusal has to be traced back to its request |
| A size before each struct | 1 to 4 bytes a struct, and a pass for each level | It cannot tell what may be skipped from what may not |
| **A count of added fields after each struct. Only added alternatives have a size** | 1 byte a struct | |

Every struct within a message has that byte, with no marker, so nobody has to foresee which will grow. To pay for it, counts became LEB128.
Other integers keep their widths, since the server's limits on memory go by a message's size.

## What it costs

Typical messages, with objects of 100 bytes. Times are the best of 1,000 runs of 1,000, in five turns for each protocol, at `-O3`, on a machine that was busy with builds.

| Message | Bytes, 5 | Bytes, 6 | Encode, ns, 5 | 6 | Decode, ns, 5 | 6 |
|---|---|---|---|---|---|---|
| `Fetch` of a page, with `Begin` | 161 | 121 | 48 | 61 | 220 | 241 |
| `Fetch` of 32 pages | 700 | 606 | 207 | 240 | 1463 | 1578 |
| One `PageReply` | 255 | 219 | 58 | 76 | 249 | 290 |
| 32 of them | 4378 | 4373 | 508 | 580 | 3240 | 3360 |
| `Commit`, with its disclosure | 275 | 239 | 45 | 56 | 304 | 344 |
| `Committed` | 144 | 117 | 38 | 54 | 114 | 150 |
| One `Change` | 92 | 66 | 38 | 51 | 143 | 184 |
| 100 of them | 983 | 1056 | 922 | 1030 | 5069 | 5345 |

A small message takes 35 to 60 ns more, to encode and decode together. A notice of a change is the one thing that grew, from 9 bytes to 10 without its redo.

## What is refused, and how far that goes

A `Required` field or an unknown alternative spoils the nearest variant that has a stand-in: the request, the reply or a member's post.
Three cases needed more than a failed call.

- **A part of a commit.** If a `CommitPart` is refused and the `Commit` is not, the rest would be saved without it. So the stand-in keeps the key, and the update aborts.
- **The answer to a commit.** Failing the call would say that a saved commit had aborted, and the cache would miss its own change. The client ends the session, and asks.
- **A notice that must not be missed.** No call can take the blame, so the session ends. The handshake's minor version is there so that nobody sends one.

`Failure` keeps its old bytes everywhere, since a library of protocol 5 must be able to read why it is refused.

## Wrong guesses

- The first decoder made each set of objects and then moved it. That cost 12 ns a notice, a quarter more, and it looked like the price of the new byte.
- The decoder appended to a list, which no field with a default had ever shown. The first `Hello` named release `0.4.00.4.0`.
- The marker of an added alternative was first called `added`, which `AddMember` has as a field.
- Without a random number for each transaction id, the simulator drew other delays, and a test of check-outs failed. That was a bug of the client: a review that went with
  a failed attempt was lost, and it could fall on such an attempt every time.

## Members

Their messages grow in the same way, and one that cannot be read counts as lost. Their version must still rise with the log's format.
A member that is refused for its version now says that the releases differ, and gives no advice that takes the others for lost.

## Not done

Nothing checks that a later change to a released message is an addition. That needs a fixture of 0.5.0's messages, once they are final.
