namespace Strake.Interop;

internal static unsafe class Errors
{
    public static void Check(ErrorCode code)
    {
        if (code != ErrorCode.None) throw Last();
    }

    // This thread's last failure in the library.
    public static Exception Last(Exception? inner = null)
    {
        strake_error* error = strake_last_error();
        string message = Utf8.Decode(error->message);
        var failure = new Failure(error->code, error->retryable != 0, message, inner);
        return error->code switch
        {
            ErrorCode.Conflict => new ConflictException(failure, error->@object),
            ErrorCode.NotFound => new NotFoundException(failure, error->@object),
            ErrorCode.Claimed => new ClaimedException(failure, error->@object, Utf8.Decode(error->holder)),
            ErrorCode.ClaimLost => new ClaimLostException(failure, error->@object),
            ErrorCode.Unavailable => new UnavailableException(failure),
            ErrorCode.OutcomeUnknown => new OutcomeUnknownException(failure, Utf8.Decode(error->txn_id)),
            ErrorCode.SnapshotExpired => new SnapshotExpiredException(failure),
            ErrorCode.AlreadyExists => new AlreadyExistsException(failure),
            ErrorCode.LimitExceeded => new LimitExceededException(failure),
            ErrorCode.StorageFull => new StorageFullException(failure),
            ErrorCode.Corrupt => new CorruptException(failure),
            ErrorCode.Denied => new DeniedException(failure),
            ErrorCode.HistoryDiscarded => new HistoryDiscardedException(failure),
            ErrorCode.TrailGap => new TrailGapException(failure, Utf8.Decode(error->position)),
            ErrorCode.Misuse => new MisuseException(failure),
            ErrorCode.NoMemory => new InsufficientMemoryException(message, inner),
            ErrorCode.Cancelled => CancellationScope.Cancelled(inner),
            _ => new StrakeException(failure),
        };
    }
}

internal readonly record struct Failure(ErrorCode Code, bool IsRetryable, string Message, Exception? Inner = null);
