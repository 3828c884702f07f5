namespace Strake;

/// <summary>One connection and one cache. It reconnects by itself, and any number of threads may use it.</summary>
/// <remarks>
/// Calls block. One that needs the server throws <see cref="UnavailableException"/> after the timeout.
/// <see cref="CancellationScope"/> says what cancelling a call does.
/// </remarks>
public sealed unsafe partial class Database : IDisposable
{
    private readonly Handle handle;

    private Database(nint raw) => handle = Handle.Own(nameof(Database), raw, null);

    /// <summary>The native library's, such as "1.2.3".</summary>
    public static string LibraryVersion => Utf8.Decode(strake_version());

    /// <summary>What this connection has done so far.</summary>
    public Counters Counters
    {
        get
        {
            var now = new strake_counters { size = (nuint)sizeof(strake_counters) };
            handle.Check(strake_get_counters(handle.Raw, &now));
            return new(
                (long)now.page_hits, (long)now.page_misses, (long)now.messages_sent, (long)now.messages_received,
                (long)now.bytes_received, (long)now.callbacks, (long)now.sessions, (long)now.cached_bytes,
                (long)now.restores, (long)now.round_trips);
        }
    }

    /// <summary>Connects to the database that a URL from <c>strake url</c> names.</summary>
    /// <exception cref="MisuseException">It is not such a URL.</exception>
    /// <exception cref="DeniedException">The server or the account was not accepted.</exception>
    /// <exception cref="UnavailableException">The server did not answer within the timeout.</exception>
    public static Database Connect(string url, DatabaseOptions? options = null, CancellationToken cancellationToken = default)
    {
        if (IntPtr.Size != 8) throw new PlatformNotSupportedException("Strake needs a 64-bit process: build for x64.");
        var given = new strake_options { size = (nuint)sizeof(strake_options) };
        if (options?.CacheBytes is { } bytes) given.cache_bytes = (nuint)Arguments.Positive(bytes, nameof(options.CacheBytes));
        if (options?.Timeout is { } timeout) given.timeout_ms = Math.Max(Arguments.Milliseconds(timeout, nameof(options.Timeout)), 1);
        if (options is { PreferStandby: true }) given.prefer_standby = 1;
        using var scope = new CancellationScope(cancellationToken);
        nint db;
        fixed (byte* text = Utf8.Terminated(Arguments.NotNull(url, nameof(url)), nameof(url)))
        fixed (byte* label = Utf8.Terminated(options?.Label, nameof(options.Label)))
        fixed (byte* folder = Utf8.Terminated(options?.CacheFolder, nameof(options.CacheFolder)))
        {
            given.label = label;
            given.cache_folder = folder;
            Errors.Check(strake_connect(text, &given, &db));
        }
        return new Database(db);
    }

    /// <summary>
    /// Cancels every call, now or later, on this and on all that came from it. The connection ends once those have
    /// been disposed too.
    /// </summary>
    public void Dispose() => handle.Close();

    /// <summary>Runs a read-only transaction, whose reads all see one committed state.</summary>
    /// <param name="body">
    /// Runs on this thread, and again whenever the transaction loses its connection or its snapshot, until the timeout.
    /// Any other exception passes through. It must not be async, and the view ends when it returns.
    /// </param>
    public T View<T>(Func<View, T> body, ViewOptions? options = null, CancellationToken cancellationToken = default) =>
        RunView<T>(body, options, cancellationToken);

    /// <inheritdoc cref="View{T}"/>
    public void View(Action<View> body, ViewOptions? options = null, CancellationToken cancellationToken = default) =>
        RunView<Nothing>(body, options, cancellationToken);

    /// <summary>
    /// Runs a transaction and commits it. It takes effect once if this returns, and otherwise not at all, unless the
    /// exception is <see cref="OutcomeUnknownException"/>.
    /// </summary>
    /// <param name="body">
    /// Runs on this thread, and again whenever the transaction loses a conflict or its connection, until the timeout.
    /// So it should change nothing outside the database. Any other exception aborts the transaction and passes through.
    /// It must not be async, and the transaction ends when it returns.
    /// </param>
    public T Update<T>(Func<Transaction, T> body, UpdateOptions? options = null, CancellationToken cancellationToken = default) =>
        RunUpdate<T>(body, options, cancellationToken).Result;

    /// <inheritdoc cref="Update{T}"/>
    public void Update(Action<Transaction> body, UpdateOptions? options = null, CancellationToken cancellationToken = default) =>
        RunUpdate<Nothing>(body, options, cancellationToken);

    /// <summary>
    /// As <see cref="Update{T}"/>, and also gives the commit's number. That is null only if the acknowledgement was
    /// lost, and the server then could not read it back.
    /// </summary>
    public (T Result, ulong? Commit) UpdateNumbered<T>(
        Func<Transaction, T> body, UpdateOptions? options = null, CancellationToken cancellationToken = default) =>
        RunUpdate<T>(body, options, cancellationToken);

    /// <inheritdoc cref="UpdateNumbered{T}"/>
    public ulong? UpdateNumbered(
        Action<Transaction> body, UpdateOptions? options = null, CancellationToken cancellationToken = default) =>
        RunUpdate<Nothing>(body, options, cancellationToken).Commit;

    /// <summary>Begins a single attempt at a view, which the caller disposes and reruns.</summary>
    public View BeginView(ViewOptions? options = null, CancellationToken cancellationToken = default)
    {
        using var scope = new CancellationScope(cancellationToken);
        nint txn;
        handle.Check(StartView(options, &txn));
        return new View(Handle.Own(nameof(View), txn, handle));
    }

    /// <summary>Begins a single attempt at an update, which the caller commits, disposes and reruns.</summary>
    public Transaction Begin(CancellationToken cancellationToken = default)
    {
        using var scope = new CancellationScope(cancellationToken);
        nint txn;
        handle.Check(strake_begin(handle.Raw, &txn));
        return new Transaction(Handle.Own(nameof(Transaction), txn, handle));
    }

    /// <summary>An id to write down before an update. It is good for one commit, on this connection.</summary>
    public TransactionId NewTransactionId(CancellationToken cancellationToken = default)
    {
        using var scope = new CancellationScope(cancellationToken);
        strake_txn_id id;
        handle.Check(strake_new_txn_id(handle.Raw, &id));
        return new(Utf8.Decode(id.text));
    }

    /// <summary>How any process's transaction ended. Asking about an undecided one aborts it.</summary>
    /// <exception cref="HistoryDiscardedException">A restore has discarded it.</exception>
    public Verdict Outcome(TransactionId id, CancellationToken cancellationToken = default)
    {
        using var scope = new CancellationScope(cancellationToken);
        int committed;
        ulong commit;
        fixed (byte* text = Utf8.Terminated(Arguments.NotNull(id, nameof(id)).Text, nameof(id)))
        {
            handle.Check(strake_outcome(handle.Raw, text, &committed, &commit));
        }
        return new(committed != 0, commit != 0 ? commit : null);
    }

    /// <summary>What <c>strake status --json</c> prints.</summary>
    public string StatusJson(CancellationToken cancellationToken = default)
    {
        using var scope = new CancellationScope(cancellationToken);
        byte* json;
        handle.Check(strake_status_json(handle.Raw, &json));
        return Utf8.DecodeAndFree(json);
    }

    private T RunView<T>(Delegate body, ViewOptions? options, CancellationToken cancellationToken)
    {
        using var scope = new CancellationScope(cancellationToken);
        using var callback = new Callback<View, T>(handle, Arguments.NotNull(body, nameof(body)));
        callback.Finish(StartView(options, null));
        return callback.Result;
    }

    // Begins a view at `txn`, or with null runs this thread's callback in one.
    private ErrorCode StartView(ViewOptions? options, nint* txn)
    {
        if (options == null) return Start(null);
        using var revision = new PinnedRevision(options.Revision);
        fixed (byte* token = Utf8.Terminated(options.Token, nameof(options.Token)))
        {
            var given = new strake_view_options { size = (nuint)sizeof(strake_view_options), token = token };
            if (options.Revision != null) given.revision = &revision.Value;
            return Start(&given);
        }

        ErrorCode Start(strake_view_options* chosen) =>
            txn != null ? strake_begin_view(handle.Raw, chosen, txn) : strake_view(handle.Raw, chosen, Callback.EntryPoint, 0);
    }

    private (T Result, ulong? Commit) RunUpdate<T>(Delegate body, UpdateOptions? options, CancellationToken cancellationToken)
    {
        using var scope = new CancellationScope(cancellationToken);
        using var callback = new Callback<Transaction, T>(handle, Arguments.NotNull(body, nameof(body)));
        ulong commit;
        fixed (byte* id = Utf8.Terminated(options?.Id?.Text, nameof(options.Id)))
        fixed (byte* label = Utf8.Terminated(options?.Label, nameof(options.Label)))
        {
            var given = new strake_update_options { size = (nuint)sizeof(strake_update_options), txn_id = id, label = label };
            callback.Finish(strake_update(handle.Raw, &given, Callback.EntryPoint, 0, &commit));
        }
        return (callback.Result, commit != 0 ? commit : null);
    }

    private struct Nothing;
}
