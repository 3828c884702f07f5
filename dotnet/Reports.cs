namespace Strake;

/// <summary>How a transaction ended. It never changes.</summary>
/// <param name="Committed">Otherwise it aborted.</param>
/// <param name="Commit">The commit's number, which is known for at least a day.</param>
public readonly record struct Verdict(bool Committed, ulong? Commit);

/// <summary>What a connection has done since it was made.</summary>
/// <param name="PageHits">A transaction's first uses of pages that the cache served.</param>
/// <param name="PageMisses">Pages asked of the server, if only to confirm or lock them.</param>
/// <param name="MessagesSent">To the server.</param>
/// <param name="MessagesReceived">From the server.</param>
/// <param name="BytesReceived">From the server.</param>
/// <param name="Callbacks">Times that the server asked for cached pages back.</param>
/// <param name="Sessions">One more for each reconnection.</param>
/// <param name="CachedBytes">At present.</param>
/// <param name="Restores">Times that it found a backup restored, and dropped its cache.</param>
/// <param name="RoundTrips">Waits for the server. Requests that are on their way together count once.</param>
public sealed record Counters(
    long PageHits, long PageMisses, long MessagesSent, long MessagesReceived, long BytesReceived,
    long Callbacks, long Sessions, long CachedBytes, long Restores, long RoundTrips)
{
    /// <summary>From 0 to 1.</summary>
    public double HitRate => PageHits == 0 ? 0 : (double)PageHits / (PageHits + PageMisses);
}

/// <summary>Where the time of one view, or of one attempt at an update, went.</summary>
/// <param name="Reruns">An update's earlier attempts, whose waits are not counted here.</param>
/// <param name="Reading">For pages and their locks, and for any other answer but the commit's.</param>
/// <param name="Committing">For the commit's answer.</param>
/// <param name="Locks">Of those two: other transactions held what it needed.</param>
/// <param name="Callbacks">Other clients had yet to give up their cached copies.</param>
/// <param name="Room">The server could not take its writes yet.</param>
/// <param name="Log">Its writes were being made durable.</param>
/// <param name="WaitedFor">Who caused its longest wait for a lock or a callback. Empty if nobody did.</param>
public sealed record Waits(
    int Reruns, TimeSpan Reading, TimeSpan Committing, TimeSpan Locks, TimeSpan Callbacks, TimeSpan Room,
    TimeSpan Log, string WaitedFor)
{
    /// <summary>Of the last view or update to end on this thread, on any connection.</summary>
    public static unsafe Waits Last
    {
        get
        {
            var waits = new strake_waits { size = (nuint)sizeof(strake_waits) };
            Errors.Check(strake_last_waits(&waits));
            return new(
                (int)waits.reruns, Arguments.FromNanoseconds(waits.reading_ns),
                Arguments.FromNanoseconds(waits.committing_ns), Arguments.FromNanoseconds(waits.locks_ns),
                Arguments.FromNanoseconds(waits.callbacks_ns), Arguments.FromNanoseconds(waits.room_ns),
                Arguments.FromNanoseconds(waits.log_ns), Utf8.Decode(waits.waited_for));
        }
    }
}
