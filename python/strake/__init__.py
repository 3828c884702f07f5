"""The Python client of the Strake object store. Start at connect()."""

import os

from strake import _native
from strake._native import (
    Claim,
    Database,
    Differences,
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
    Named,
    News,
    Numbered,
    ObjectId,
    Outcome,
    Revision,
    Savepoint,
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
    "Differences",
    "Entry",
    "Error",
    "FileId",
    "Follow",
    "HistoryDiscarded",
    "IndexId",
    "LimitExceeded",
    "Misuse",
    "Named",
    "News",
    "NotFound",
    "Numbered",
    "ObjectId",
    "Outcome",
    "OutcomeUnknown",
    "Revision",
    "Savepoint",
    "Scan",
    "SnapshotExpired",
    "StorageFull",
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
    cache_folder: str | os.PathLike[str] | None = None,
    cache_folder_bytes: int | None = None,
    compression: bool = True,
) -> Database:
    """Connect to the server at a URL from `strake url`.

    `cache_bytes` is 256 MiB by default. `timeout`, 30 seconds by default, bounds each wait and the
    rerunning, never how long a transaction may last. `label` names the connection in
    `strake status`. Raises Misuse if `url` is not a URL, Denied or Unavailable.

    `cache_folder` also keeps the cache on disk, within `cache_folder_bytes` (2 GiB by default), so
    that the next start fetches only what has changed. It is off by default, because revoking the
    account cannot erase what it holds. `compression` lets the server compress pages on a slow link.
    """
    folder = b"" if cache_folder is None else os.fsencode(cache_folder)
    return _native.connect(
        url, cache_bytes, timeout, label, folder, cache_folder_bytes, compression
    )


def last_waits() -> Waits:
    """Say where the time went in the last view or update to end on this thread."""
    return _native.last_waits()
