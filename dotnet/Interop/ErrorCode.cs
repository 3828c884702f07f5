namespace Strake.Interop;

// strake_code.
internal enum ErrorCode
{
    None = 0,
    Conflict = 1,
    NotFound = 2,
    Claimed = 3,
    ClaimLost = 4,
    Unavailable = 5,
    OutcomeUnknown = 6,
    SnapshotExpired = 7,
    AlreadyExists = 8,
    LimitExceeded = 9,
    StorageFull = 10,
    Corrupt = 11,
    Denied = 12,
    HistoryDiscarded = 13,
    Misuse = 14,
    NoMemory = 15,
    OtherError = 16,
    Cancelled = 17,
    TrailGap = 18,
}
