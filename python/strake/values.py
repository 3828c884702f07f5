"""Plain values. None depends on a connection, and each can be pickled."""

import dataclasses
import enum
from typing import NamedTuple, TypeAlias

from strake import _native

ObjectId: TypeAlias = int  # Never reused. Zero is no object.
CommitNumber: TypeAlias = int  # Later commits have higher numbers.
Savepoint: TypeAlias = int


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


@dataclasses.dataclass(frozen=True)
class News:
    """What has happened since a watch was last asked. False if nothing has."""

    reread: bool  # Changes have been lost: read all that is watched again.
    changes: list[Change]  # Otherwise whole commits, in order.

    def __bool__(self) -> bool:
        return self.reread or bool(self.changes)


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

    def hit_rate(self) -> float:
        return self.page_hits / max(self.page_hits + self.page_misses, 1)
