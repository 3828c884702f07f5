namespace Strake;

/// <summary>A commit created, wrote or erased an object.</summary>
/// <param name="Commit">The commit's number.</param>
/// <param name="Id">The object.</param>
/// <param name="Account">Whose commit it is.</param>
/// <param name="Label">The update's, or else its connection's.</param>
/// <param name="IsOwn">The watch's own <see cref="Database"/> made it, and has not reconnected since.</param>
public readonly record struct Change(ulong Commit, ObjectId Id, string Account, string Label, bool IsOwn);

/// <summary>What has happened since a watch was last asked.</summary>
/// <param name="Reread">Changes have been lost, as by falling behind: read all that is watched again.</param>
/// <param name="Changes">Otherwise whole commits, in order of commit and then of id.</param>
public sealed record News(bool Reread, IReadOnlyList<Change> Changes)
{
    /// <summary>
    /// Once this news has been dealt with, another watch can begin here. Empty news has one too.
    /// </summary>
    public string? Position { get; init; }

    /// <summary>Nothing has happened.</summary>
    public bool IsEmpty => !Reread && Changes.Count == 0;
}

/// <summary>
/// Tells of commits to some objects and files. No writer waits for it. Each commit after it began is either listed or
/// followed by <see cref="News.Reread"/>, so watch first and read afterwards. It is for one thread at a time.
/// </summary>
public sealed unsafe class Watch : IDisposable
{
    private static readonly News None = new(false, []);
    private readonly Handle handle;
    private readonly CancellationTokenSource disposed = new();
    private readonly object asking = new();

    internal Watch(Handle handle) => this.handle = handle;

    /// <summary>
    /// For event loops: it is signalled while <see cref="Next"/> has something to do, which is not always news. On Windows
    /// it is an event's handle, and on Linux a descriptor for <c>poll</c>. Only wait for it: the watch resets and closes it.
    /// </summary>
    public IntPtr Descriptor
    {
        get
        {
            int descriptor;
            handle.Check(strake_watch_descriptor(handle.Raw, &descriptor));
            return (IntPtr)descriptor;
        }
    }

    /// <summary>Returns as soon as there is news, or with empty news after the wait.</summary>
    /// <param name="wait">
    /// With none it never blocks, so a screen may call it for each frame. It may be <see cref="Timeout.InfiniteTimeSpan"/>.
    /// </param>
    public News Next(TimeSpan wait = default, CancellationToken cancellationToken = default)
    {
        ulong milliseconds = Arguments.Milliseconds(wait, nameof(wait));
        // The news is the watch's memory, so Dispose cancels this call, and waits for its end to close the watch.
        lock (asking)
        {
            using var disposal = new CancellationScope(disposed.Token);
            using var scope = new CancellationScope(cancellationToken);
            strake_news* news;
            handle.Check(strake_watch_next(handle.Raw, milliseconds, &news));
            News copy = news->reread == 0 && news->count == 0 ? None : new(news->reread != 0, ChangesOf(news));
            if (*news->position != 0) copy = copy with { Position = Utf8.Decode(news->position) };
            GC.KeepAlive(handle);
            return copy;
        }
    }

    /// <summary>Ends the watch, and cancels a <see cref="Next"/> that another thread is waiting in.</summary>
    public void Dispose()
    {
        disposed.Cancel();
        lock (asking) handle.Close();
    }

    private static Change[] ChangesOf(strake_news* news)
    {
        var changes = new Change[news->count];
        for (int i = 0; i < changes.Length; i++)
        {
            strake_change* next = news->changes[i];
            changes[i] = i > 0 && changes[i - 1].Commit == next->commit
                ? changes[i - 1] with { Id = next->@object }
                : new(next->commit, next->@object, Utf8.Decode(next->account), Utf8.Decode(next->label), next->own != 0);
        }
        return changes;
    }
}

public sealed unsafe partial class Database
{
    /// <summary>Watches the objects, which need not exist yet, and every object in the files.</summary>
    /// <param name="within">
    /// How long the server may gather news: at most, and by default, 200 ms. With zero it sends each commit at once.
    /// </param>
    /// <param name="after">
    /// A position in the trail. The watch first tells of the commits since, and later takes what it misses from the trail.
    /// </param>
    /// <exception cref="TrailGapException">The trail no longer has the commits after that position.</exception>
    /// <exception cref="NotFoundException">A file does not exist.</exception>
    public Watch Watch(
        IEnumerable<ObjectId>? objects = null, IEnumerable<FileId>? files = null, TimeSpan? within = null, string? after = null,
        CancellationToken cancellationToken = default)
    {
        ObjectId[] allObjects = objects?.ToArray() ?? [];
        FileId[] allFiles = files?.ToArray() ?? [];
        using var scope = new CancellationScope(cancellationToken);
        nint watch;
        fixed (ObjectId* objectIds = allObjects)
        fixed (FileId* fileIds = allFiles)
        fixed (byte* position = Utf8.Terminated(after, nameof(after)))
        {
            var options = new strake_watch_options
            {
                size = (nuint)sizeof(strake_watch_options),
                objects = objectIds,
                object_count = (nuint)allObjects.Length,
                files = fileIds,
                file_count = (nuint)allFiles.Length,
                within_us = within is { } span ? Math.Max(Arguments.NotNegative(span.Ticks, nameof(within)) / 10, 1) : 0,
                after = position,
            };
            handle.Check(strake_begin_watch(handle.Raw, &options, &watch));
        }
        return new Watch(Handle.Own(nameof(Watch), watch, handle));
    }

    /// <inheritdoc cref="Watch(IEnumerable{ObjectId}, IEnumerable{FileId}, TimeSpan?, string, CancellationToken)"/>
    public Watch Watch(ObjectId id, TimeSpan? within = null, string? after = null, CancellationToken cancellationToken = default) =>
        Watch([id], null, within, after, cancellationToken);

    /// <inheritdoc cref="Watch(IEnumerable{ObjectId}, IEnumerable{FileId}, TimeSpan?, string, CancellationToken)"/>
    public Watch Watch(FileId file, TimeSpan? within = null, string? after = null, CancellationToken cancellationToken = default) =>
        Watch(null, [file], within, after, cancellationToken);
}
