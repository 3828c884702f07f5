namespace Strake;

/// <summary>The base of the errors that Strake reports. The message says what to do next.</summary>
/// <remarks>
/// Cancelling throws <see cref="OperationCanceledException"/>, and a lack of memory
/// <see cref="InsufficientMemoryException"/>.
/// </remarks>
public class StrakeException : Exception
{
    internal StrakeException(Failure failure) : base(failure.Message, failure.Inner) =>
        (Code, IsRetryable) = (failure.Code, failure.IsRetryable);

    /// <summary>Whether nothing took effect, and running the same transaction again may succeed.</summary>
    public bool IsRetryable { get; }

    internal ErrorCode Code { get; }
}

/// <summary>The transaction lost to another and has aborted. <c>View</c> and <c>Update</c> rerun it.</summary>
public sealed class ConflictException : StrakeException
{
    internal ConflictException(Failure failure, ObjectId id) : base(failure) => ObjectId = id;

    /// <summary>What the two contended for. It is the default if that was a whole file, a name or a key.</summary>
    public ObjectId ObjectId { get; }
}

/// <summary>The object, name, file, index or revision does not exist. The transaction carries on.</summary>
public sealed class NotFoundException : StrakeException
{
    internal NotFoundException(Failure failure, ObjectId id) : base(failure) => ObjectId = id;

    /// <summary>The object, if it was one that was missing.</summary>
    public ObjectId ObjectId { get; }
}

/// <summary>Another connection has claimed the object, or another account has checked it out.</summary>
public sealed class ClaimedException : StrakeException
{
    internal ClaimedException(Failure failure, ObjectId id, string holder) : base(failure) =>
        (ObjectId, Holder) = (id, holder);

    /// <summary>The object.</summary>
    public ObjectId ObjectId { get; }

    /// <summary>The holder's account and label.</summary>
    public string Holder { get; }
}

/// <summary>A claim was lost and someone else has changed its object, or a check-out has ended. Nothing was committed.</summary>
public sealed class ClaimLostException : StrakeException
{
    internal ClaimLostException(Failure failure, ObjectId id) : base(failure) => ObjectId = id;

    /// <summary>The object.</summary>
    public ObjectId ObjectId { get; }
}

/// <summary>The server is out of reach or overloaded. The transaction certainly did not commit.</summary>
public sealed class UnavailableException : StrakeException
{
    internal UnavailableException(Failure failure) : base(failure) { }
}

/// <summary>A commit was sent but not answered. Ask <see cref="Database.Outcome"/> before running it again.</summary>
public sealed class OutcomeUnknownException : StrakeException
{
    internal OutcomeUnknownException(Failure failure, string id) : base(failure) => TransactionId = new(id);

    /// <summary>The transaction to ask about.</summary>
    public TransactionId TransactionId { get; }
}

/// <summary>The server no longer keeps the state that a view was reading.</summary>
public sealed class SnapshotExpiredException : StrakeException
{
    internal SnapshotExpiredException(Failure failure) : base(failure) { }
}

/// <summary>The name is taken. The transaction carries on.</summary>
public sealed class AlreadyExistsException : StrakeException
{
    internal AlreadyExistsException(Failure failure) : base(failure) { }
}

/// <summary>An object, name or transaction is larger than the limits allow.</summary>
public sealed class LimitExceededException : StrakeException
{
    internal LimitExceededException(Failure failure) : base(failure) { }
}

/// <summary>The server's disk has no room for the commit. Reads still work.</summary>
public sealed class StorageFullException : StrakeException
{
    internal StorageFullException(Failure failure) : base(failure) { }
}

/// <summary>Stored data failed its checksum.</summary>
public sealed class CorruptException : StrakeException
{
    internal CorruptException(Failure failure) : base(failure) { }
}

/// <summary>The server or the account was not accepted, or the account lacks the right.</summary>
public sealed class DeniedException : StrakeException
{
    internal DeniedException(Failure failure) : base(failure) { }
}

/// <summary>The transaction id, token, position, upload or connection belongs to a history that this server does not have.</summary>
public sealed class HistoryDiscardedException : StrakeException
{
    internal HistoryDiscardedException(Failure failure) : base(failure) { }
}

/// <summary>The trail lacks entries that the call needs: they have passed its limits, or are damaged.</summary>
public sealed class TrailGapException : StrakeException
{
    internal TrailGapException(Failure failure, string next) : base(failure) => Next = next;

    /// <summary>Give this position to the same call to go on without them.</summary>
    public string Next { get; }
}

/// <summary>The program broke a rule of the interface.</summary>
public sealed class MisuseException : StrakeException
{
    internal MisuseException(Failure failure) : base(failure) { }
}
