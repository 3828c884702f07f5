"""What Strake raises. Each message says what to do next, and each error can be pickled."""

from strake.values import ObjectId, TrailPosition, TransactionId


class Error(Exception):
    """The base of every error here."""

    def retryable(self) -> bool:
        """Whether nothing took effect and running the same transaction again may succeed."""
        return isinstance(self, (Conflict, Unavailable, SnapshotExpired, StorageFull))


class Conflict(Error):
    """The transaction lost to another and has aborted. view(f) and update(f) rerun it."""

    object: ObjectId = 0  # What the two contended for; zero if that was a whole file.


class NotFound(Error):
    """The object, name or file does not exist. The transaction carries on."""

    object: ObjectId = 0


class Claimed(Error):
    """Another connection has claimed an object that this one wanted to write or claim."""

    object: ObjectId = 0
    holder: str = ""  # The holder's account and label.


class ClaimLost(Error):
    """A claim was lost, and someone else has changed the object. Nothing was committed."""

    object: ObjectId = 0


class Unavailable(Error):
    """The server is out of reach or overloaded. The transaction certainly did not commit."""


class OutcomeUnknown(Error):
    """A commit was sent but not answered. Ask Database.outcome(id) before running it again."""

    id: TransactionId


class SnapshotExpired(Error):
    """The server no longer keeps the state that a view was reading, or that a token names."""


class AlreadyExists(Error):
    """The name, key or id is taken. The transaction carries on."""


class LimitExceeded(Error):
    """An object, name or transaction is larger than Strake allows."""


class StorageFull(Error):
    """The server's disk has no room for the commit. Reads still work."""


class Corrupt(Error):
    """Stored data failed its checksum."""


class Denied(Error):
    """The server or the account was not accepted, or the account lacks the right."""


class HistoryDiscarded(Error):
    """The transaction id, token or position belongs to a history that this server does not have.

    Or the server has gone back to one that this connection had left: connect again.
    """


class TrailGap(Error):
    """The trail lacks entries that the call needs: they have passed its limits, or are damaged.

    Or a new history begins, as by a restore. Either way, a mirror must read everything again.
    """

    next: TrailPosition  # Give this to the same call to go on without them.


class Misuse(Error):
    """The program broke a rule of the interface."""
