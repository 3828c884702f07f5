"""The Python client of the Strake object store. Start at connect()."""

import os as _os

from strake import _native
from strake._native import (
    Claim,
    Database,
    Scan,
    Transaction,
    Upload,
    View,
    Watch,
    max_bytes,
    max_key,
    max_object,
)
from strake.errors import (
    AlreadyExists,
    Claimed,
    ClaimLost,
    Conflict,
    Corrupt,
    Denied,
    Error,
    HistoryDiscarded,
    LimitExceeded,
    Misuse,
    NotFound,
    OutcomeUnknown,
    SnapshotExpired,
    StorageFull,
    TrailGap,
    Unavailable,
)
from strake.values import (
    Author,
    Binding,
    Change,
    CheckOut,
    CommitNumber,
    Counters,
    Difference,
    Entry,
    FileId,
    Follow,
    IndexId,
    KeyDifference,
    Named,
    News,
    ObjectId,
    Outcome,
    Reverted,
    Revision,
    RevisionInfo,
    Savepoint,
    TrailEntry,
    TrailPage,
    TrailPosition,
    TransactionId,
    Verdict,
    Waits,
)

__all__ = [
    "AlreadyExists",
    "Author",
    "Binding",
    "Change",
    "CheckOut",
    "Claim",
    "ClaimLost",
    "Claimed",
    "CommitNumber",
    "Conflict",
    "Corrupt",
    "Counters",
    "Database",
    "Denied",
    "Difference",
    "Entry",
    "Error",
    "FileId",
    "Follow",
    "HistoryDiscarded",
    "IndexId",
    "KeyDifference",
    "LimitExceeded",
    "Misuse",
    "Named",
    "News",
    "NotFound",
    "ObjectId",
    "Outcome",
    "OutcomeUnknown",
    "Reverted",
    "Revision",
    "RevisionInfo",
    "Savepoint",
    "Scan",
    "SnapshotExpired",
    "StorageFull",
    "TrailEntry",
    "TrailGap",
    "TrailPage",
    "TrailPosition",
    "Transaction",
    "TransactionId",
    "Unavailable",
    "Upload",
    "Verdict",
    "View",
    "Waits",
    "Watch",
    "connect",
    "last_waits",
    "max_bytes",
    "max_key",
    "max_object",
]
__version__ = _native.version


def connect(
    url: str,
    *,
    cache_bytes: int | None = None,
    timeout: float | None = None,
    label: str = "",
    prefer_standby: bool = False,
    cache_folder: str | _os.PathLike[str] | None = None,
) -> Database:
    """Connect to the server at a URL from `strake url`.

    `cache_bytes` is 256 MiB by default. `timeout`, 30 seconds by default, bounds each wait and the
    rerunning, never how long a transaction may last. `label` names the connection in
    `strake status`. With `prefer_standby`, a cluster's standby answers if one can, and the
    connection only has views. The cache is left in `cache_folder` when the connection closes, for
    the next with this account and label. Raises Misuse if `url` is not a URL, Denied or
    Unavailable.
    """
    folder = "" if cache_folder is None else _os.fspath(cache_folder)
    return _native.connect(url, cache_bytes, timeout, label, prefer_standby, folder)


def last_waits() -> Waits:
    """Say where the time went in the last view or update to end on this thread."""
    return _native.last_waits()
