from collections.abc import Callable, Coroutine, Iterable, Mapping
from typing import Generic, TypeAlias, TypeVar, overload

from _typeshed import ReadableBuffer, WriteableBuffer
from typing_extensions import Self

from strake.values import (
    Binding,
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
    Reverted,
    Revision,
    RevisionInfo,
    Savepoint,
    TrailPage,
    TrailPosition,
    TransactionId,
    Verdict,
    Waits,
)

_T = TypeVar("_T")
_Key: TypeAlias = str | bytes
_Bindings: TypeAlias = (
    Mapping[str, ObjectId] | Mapping[bytes, ObjectId] | Iterable[tuple[_Key, ObjectId]]
)

version: str
max_object: int
max_bytes: int
max_key: int

def connect(
    url: str,
    cache_bytes: int | None,
    timeout: float | None,
    label: str,
    prefer_standby: bool,
    cache_folder: str,
    /,
) -> Database: ...
def last_waits() -> Waits: ...
def parse_transaction_id(text: str, /) -> TransactionId: ...

class _Closable:
    def close(self) -> None: ...
    def __enter__(self) -> Self: ...
    def __exit__(self, *exception: object) -> None: ...

class Scan(Generic[_T]):
    def __iter__(self) -> Self: ...
    def __next__(self) -> _T: ...

class View(_Closable):
    """A read-only transaction. All its reads see one committed state."""

    def read(self, id: ObjectId, /) -> bytes:
        """Raises NotFound."""
    def find(self, id: ObjectId, /) -> bytes | None: ...
    def read_many(self, ids: Iterable[ObjectId]) -> list[bytes]:
        """In the order given, with one round trip for whatever is not cached."""
    def find_many(self, ids: Iterable[ObjectId]) -> list[bytes | None]: ...
    def contains(self, id: ObjectId) -> bool: ...
    def size(self, id: ObjectId) -> int: ...
    def read_range(self, id: ObjectId, offset: int, size: int) -> bytes:
        """Up to `size` bytes, fetching no others."""
    def read_into(self, id: ObjectId, offset: int, buffer: WriteableBuffer) -> int:
        """The same into a buffer. Returns how many bytes there were."""
    def prefetch(self, ids: Iterable[ObjectId], follow: Follow | None = None) -> None:
        """With `follow`, what they refer to comes in the same round trip."""
    def release(self) -> None:
        """Lets go of the pages read so far, so that a long transaction needs bounded memory."""
    def share(self) -> str:
        """A token for views of this same state, good while this view is open."""
    @overload
    def lookup(self, name: _Key) -> ObjectId | None: ...
    @overload
    def lookup(self, index: IndexId, /, key: _Key) -> ObjectId | None: ...
    @overload
    def lookup_many(self, names: Iterable[_Key]) -> list[ObjectId | None]:
        """In the order given, with one round trip for about a thousand."""
    @overload
    def lookup_many(self, index: IndexId, /, keys: Iterable[_Key]) -> list[ObjectId | None]: ...
    def file(self, name: _Key) -> FileId | None: ...
    def index(self, name: _Key) -> IndexId | None: ...
    @overload
    def scan(  # type: ignore[misc]
        self,
        source: IndexId,
        *,
        start: _Key | None = None,
        before: _Key | None = None,
        prefix: _Key | None = None,
        reverse: bool = False,
    ) -> Scan[Binding]:
        """The keys from `start` up to, but not including, `before` that begin with `prefix`."""
    @overload
    def scan(self, source: int, *, after: int | None = None) -> Scan[Entry]:
        """The file's objects above `after`, in order of id. A plain number may be an index's."""
    def names(
        self,
        *,
        start: _Key | None = None,
        before: _Key | None = None,
        prefix: _Key | None = None,
        reverse: bool = False,
    ) -> Scan[Named]: ...
    def files(
        self,
        *,
        start: _Key | None = None,
        before: _Key | None = None,
        prefix: _Key | None = None,
        reverse: bool = False,
    ) -> Scan[Named]: ...
    def indexes(
        self,
        *,
        start: _Key | None = None,
        before: _Key | None = None,
        prefix: _Key | None = None,
        reverse: bool = False,
    ) -> Scan[Named]: ...
    def changes(self, revision: Revision | _Key, file: FileId | None = None) -> Scan[Difference]:
        """The objects that differ between the revision and this view, in order of id."""
    def changed_keys(self, revision: Revision | _Key, index: IndexId) -> Scan[KeyDifference]: ...
    def changed_names(self, revision: Revision | _Key) -> Scan[KeyDifference]: ...

class Transaction(View):
    """An update. A `with` block commits it, unless the block raises."""

    def id(self) -> TransactionId: ...
    def read_for_update(self, id: ObjectId) -> bytes: ...
    def create(self, file: int, data: ReadableBuffer | Upload) -> ObjectId: ...
    def create_near(self, neighbour: ObjectId, data: ReadableBuffer) -> ObjectId: ...
    def reserve(self, file: int, size: int) -> ObjectId:
        """An id for an object of about `size` bytes that does not exist yet."""
    def create_at(self, id: ObjectId, data: ReadableBuffer) -> None:
        """Creates an object under a reserved id, or revives an erased one."""
    def write(self, id: ObjectId, data: ReadableBuffer | Upload) -> None: ...
    def patch(self, id: ObjectId, offset: int, data: ReadableBuffer) -> None: ...
    def add(self, id: ObjectId, offset: int, amount: int) -> None:
        """Adds to a little-endian 64-bit integer in the object, without reading it."""
    def erase(self, id: ObjectId) -> None: ...
    def revert(
        self, file: _Key, to: Revision | _Key, *, part_after: ObjectId | None = None
    ) -> Reverted:
        """Puts the file of that name back as it was in the revision, dropped or not."""
    def require_check_out(self, number: int) -> None:
        """Makes the commit raise ClaimLost unless that check-out still stands."""
    def create_file(self, name: _Key) -> FileId: ...
    def drop_file(self, name: _Key) -> None: ...
    def create_index(self, name: _Key) -> IndexId: ...
    def drop_index(self, name: _Key) -> None: ...
    @overload
    def bind(self, name: _Key, id: ObjectId, /) -> None: ...
    @overload
    def bind(self, index: IndexId, key: _Key, id: ObjectId, /) -> None: ...
    @overload
    def bind_many(self, bindings: _Bindings, /) -> None:
        """Binds them all, or raises and binds none."""
    @overload
    def bind_many(self, index: IndexId, bindings: _Bindings, /) -> None: ...
    @overload
    def rebind(self, name: _Key, id: ObjectId, /) -> None: ...
    @overload
    def rebind(self, index: IndexId, key: _Key, id: ObjectId, /) -> None: ...
    @overload
    def unbind(self, name: _Key, /) -> None: ...
    @overload
    def unbind(self, index: IndexId, key: _Key, /) -> None: ...
    def savepoint(self) -> Savepoint: ...
    def roll_back(self, savepoint: Savepoint) -> None: ...
    def commit(self) -> CommitNumber:
        """Returns once the changes are durable. Raises Conflict or OutcomeUnknown."""
    def abort(self) -> None: ...

class Claim(_Closable):
    """Keeps other connections from writing some objects until it is released."""

    def held(self) -> bool:
        """May wait for the server. If no timely answer comes, the claim is lost: False."""
    def release(self) -> None: ...

class Upload(_Closable):
    """A large object on its way to the server, for Transaction.create or write."""

    def append(self, data: ReadableBuffer) -> None: ...
    def size(self) -> int: ...

class Watch(_Closable):
    """Tells of commits. Iterating waits for each piece of news, until the watch is closed."""

    def next(self, wait: float = 0) -> News: ...
    def __iter__(self) -> Self: ...
    def __next__(self) -> News: ...
    def __aiter__(self) -> Self: ...
    def __anext__(self) -> Coroutine[object, None, News]: ...
    def closed(self) -> bool: ...
    def fileno(self) -> int:
        """Readable while next() has something to do, which is not always news."""

class Database(_Closable):
    """One connection and one cache, shared by threads. It reconnects by itself."""

    @overload
    def view(self, *, token: str | None = None, revision: Revision | _Key | None = None) -> View:
        """One attempt, for a `with` block."""
    @overload
    def view(
        self,
        function: Callable[[View], _T],
        *,
        token: str | None = None,
        revision: Revision | _Key | None = None,
    ) -> _T:
        """Runs the function, again if its transaction fails, and returns its result."""
    def update(
        self, function: Callable[[Transaction], _T], *, id: str | None = None, label: str = ""
    ) -> _T:
        """Runs the function and commits, rerunning it as needed. It takes effect once."""
    def begin_view(
        self, token: str | None = None, *, revision: Revision | _Key | None = None
    ) -> View: ...
    def begin(self) -> Transaction: ...
    def new_transaction_id(self) -> TransactionId: ...
    def outcome(self, id: str) -> Verdict:
        """How any process's transaction ended. Asking about an undecided one aborts it."""
    def claim(self, objects: ObjectId | Iterable[ObjectId], label: str = "") -> Claim: ...
    def check_out(
        self,
        objects: ObjectId | Iterable[ObjectId] = (),
        label: str = "",
        *,
        files: FileId | Iterable[FileId] = (),
    ) -> int:
        """Keeps other accounts from writing them until check_in() is given the result."""
    def check_in(self, number: int) -> None: ...
    def check_outs(self) -> list[CheckOut]: ...
    def break_check_out(self, number: int) -> None: ...
    def forget_check_out(self, number: int) -> None: ...
    def create_revision(self, name: _Key, *, expires_after: float | None = None) -> Revision:
        """Names the present state, which is kept for so many seconds, or until it is dropped."""
    def drop_revision(self, revision: Revision | _Key) -> None: ...
    def revisions(self) -> list[RevisionInfo]: ...
    def position(self) -> TrailPosition: ...
    def commits(
        self, after: TrailPosition | None = None, files: int | Iterable[int] = (), most: int = 1000
    ) -> TrailPage: ...
    def history(
        self, id: ObjectId, before: TrailPosition | None = None, most: int = 100
    ) -> TrailPage: ...
    def watch(
        self,
        objects: ObjectId | Iterable[ObjectId] = (),
        files: int | Iterable[int] = (),
        *,
        within: float | None = None,
        after: TrailPosition | None = None,
    ) -> Watch: ...
    def upload(self) -> Upload: ...
    def counters(self) -> Counters: ...
    def status_json(self) -> str: ...
