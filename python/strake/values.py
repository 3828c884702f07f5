"""Plain values. None depends on a connection, and each can be pickled."""

import dataclasses
import enum
from typing import Literal, NamedTuple, TypeAlias

from strake import _native

ObjectId: TypeAlias = int  # Never reused. Zero is no object.
CommitNumber: TypeAlias = int  # Later commits have higher numbers.
Savepoint: TypeAlias = int
TrailPosition: TypeAlias = str  # A place in the trail. Keep it as it is.


class FileId(int):
    """Names a file. Its type keeps it from being taken for an index or an object."""

    __slots__ = ()


class IndexId(int):
    """Names an index. Its type keeps it from being taken for a file or an object."""

    __slots__ = ()


class TransactionId(str):
    """Names a transaction to any process, before and after it commits."""

    __slots__ = ()

    @staticmethod
    def parse(text: str) -> "TransactionId":
        """Check what to_string() gave, ignoring white space around it. Raises Misuse."""
        return _native.parse_transaction_id(text)

    def to_string(self) -> str:
        return str(self)


class Outcome(enum.IntEnum):
    committed = 1
    aborted = 2


class Verdict(NamedTuple):
    """How a transaction ended. It never changes."""

    outcome: Outcome
    commit: CommitNumber | None  # Known for at least a day after the commit.


class Revision(NamedTuple):
    """A named state. Wherever one is wanted, a name alone means whichever has it."""

    name: str
    id: int = 0  # Tells it from any earlier or later revision of that name.


class RevisionInfo(NamedTuple):
    revision: Revision
    commit: CommitNumber  # A restore numbers them afresh.
    created: float  # As time.time(), by the server's clock.
    account: str
    bytes: int  # About what the server keeps for it.
    own_bytes: int  # What dropping it would free.


class Difference(NamedTuple):
    """What happens to an object on the way from a revision to a view."""

    object: ObjectId
    file: FileId
    kind: Literal["created", "changed", "erased"]


class KeyDifference(NamedTuple):
    key: str | bytes  # A name is text.
    before: ObjectId | None  # In the revision.
    after: ObjectId | None  # In the view.


class Reverted(NamedTuple):
    """What Transaction.revert() did to a file's objects."""

    revived: int
    rewritten: int
    erased: int
    stopped_after: ObjectId | None  # Of a part that is not the last.


class CheckOut(NamedTuple):
    """What one call of Database.check_out() took."""

    number: int
    account: str
    label: str
    since: float  # As time.time(), by the server's clock.
    objects: list[ObjectId]
    files: dict[FileId, str]  # With their names. That of a dropped file is empty.
    broken_by: str | None  # The administrator who broke it.


class TrailEntry(NamedTuple):
    """A commit, or a change to the accounts or their rights."""

    position: TrailPosition
    commit: CommitNumber
    time: float  # As time.time(), by the server's clock.
    account: str
    label: str  # The update's, or else its connection's.
    event: str  # For people: what it did to a check-out, a revision, an account or a right.
    objects: list[ObjectId]  # That it created, wrote, added to or erased.
    emptied_files: list[FileId]  # In which it erased objects that are not listed, as a drop does.
    dropped_files: list[FileId]
    indexes: list[IndexId]
    dropped_indexes: list[IndexId]
    catalogue: bool  # It changed a global name, or created or dropped a file or an index.


class TrailPage(NamedTuple):
    """Some of the answer to Database.commits() or history()."""

    entries: list[TrailEntry]
    next: TrailPosition  # Give this to the same call to go on.
    more: bool  # Otherwise the call has come to the end, for now.
    begins: TrailPosition  # The trail knows nothing up to this position.


class Follow(NamedTuple):
    """How far prefetch() follows references: aligned, little-endian ids within objects."""

    depth: int | None = None  # How many references away. None is any number.
    bytes: int = 1 << 20  # About how much it may come to, nearest first.


class Entry(NamedTuple):
    """An object of a file."""

    id: ObjectId
    bytes: bytes


class Binding(NamedTuple):
    """A key of an index, and the object that it stands for."""

    key: bytes
    id: ObjectId


class Named(NamedTuple):
    """A name, and the object, file or index that it stands for."""

    key: str
    id: int


class Change(NamedTuple):
    """A commit created, wrote or erased an object."""

    commit: CommitNumber
    object: ObjectId


class Author(NamedTuple):
    """Who made a commit."""

    commit: CommitNumber
    account: str
    label: str  # The update's, or else its connection's.
    own: bool  # The watch's own connection did, and has not reconnected since.


@dataclasses.dataclass(frozen=True)
class News:
    """What has happened since a watch was last asked. False if nothing has."""

    reread: bool  # Changes have been lost: read all that is watched again.
    changes: list[Change]  # Otherwise whole commits, in order.
    authors: dict[CommitNumber, Author] = dataclasses.field(default_factory=dict, compare=False)
    # Where another watch can begin. Empty news has one too.
    position: TrailPosition | None = dataclasses.field(default=None, compare=False)

    def author(self, change: Change) -> Author:
        """Say who made one of `changes`."""
        return self.authors[change.commit]

    def __bool__(self) -> bool:
        return self.reread or bool(self.changes)


class Waits(NamedTuple):
    """Where the time of one view, or of one attempt at an update, went. Times are in seconds."""

    reruns: int  # An update's earlier attempts, whose waits are not counted here.
    reading: float  # For pages and their locks, and for any other answer but the commit's.
    committing: float  # For the commit's answer.
    # The parts of those two that the server accounts for, if it committed.
    locks: float
    callbacks: float
    room: float
    log: float
    waited_for: str  # Who caused its longest wait for a lock or a callback, if anyone did.


class Counters(NamedTuple):
    """What a connection has done since it was made."""

    page_hits: int
    page_misses: int
    messages_sent: int
    messages_received: int
    bytes_received: int
    callbacks: int
    sessions: int
    cached_bytes: int
    restores: int
    round_trips: int

    def hit_rate(self) -> float:
        return self.page_hits / max(self.page_hits + self.page_misses, 1)
