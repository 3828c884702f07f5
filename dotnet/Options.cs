namespace Strake;

/// <summary>Settings for <see cref="Database.Connect"/>. Null is the default of each.</summary>
public sealed class DatabaseOptions
{
    /// <summary>256 MiB by default. Open transactions also keep the pages that they have read.</summary>
    public long? CacheBytes { get; set; }

    /// <summary>
    /// Bounds each wait for the server, and the rerunning, but never how long a transaction may last. 30 s by default.
    /// </summary>
    public TimeSpan? Timeout { get; set; }

    /// <summary>Names this connection in <c>strake status</c>, and to those whom it holds up.</summary>
    public string? Label { get; set; }

    /// <summary>
    /// Has a cluster's standby answer, or the primary if none can. The connection then only has views.
    /// </summary>
    public bool PreferStandby { get; set; }

    /// <summary>
    /// Where the cache is left when the connection is disposed. The next one with this account and label then fetches
    /// only what has changed. It holds objects unencrypted.
    /// </summary>
    public string? CacheFolder { get; set; }
}

/// <summary>Which state a view reads, if not the present one. Set at most one.</summary>
public sealed class ViewOptions
{
    /// <summary>From <see cref="View.Share"/>, in any process.</summary>
    public string? Token { get; set; }

    /// <summary>A revision.</summary>
    public Revision? Revision { get; set; }
}

/// <summary>Settings for one update.</summary>
public sealed class UpdateOptions
{
    /// <summary>From <see cref="Database.NewTransactionId"/>, to ask about later. It covers every rerun.</summary>
    public TransactionId? Id { get; set; }

    /// <summary>Names the transaction in <c>strake status</c>, to watches, and to those whom it holds up.</summary>
    public string? Label { get; set; }
}

/// <summary>
/// How far a prefetch follows references. A reference is any aligned 8 bytes of an object that are another's id.
/// </summary>
public sealed class Follow
{
    /// <summary>How many references away from the given objects. By default, any number.</summary>
    public int? Depth { get; set; }

    /// <summary>About how much it may come to, nearest first. 1 MiB by default.</summary>
    public long? Bytes { get; set; }
}
