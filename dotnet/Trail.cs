namespace Strake;

/// <summary>A commit, or a change to the accounts or their rights. Each list ascends.</summary>
/// <param name="Position">Its place in the trail.</param>
/// <param name="Commit">The commit's number.</param>
/// <param name="Time">By the server's clock.</param>
/// <param name="Account">Whose commit it is.</param>
/// <param name="Label">The update's, or else its connection's.</param>
/// <param name="Event">For people: what it did to a check-out, a revision, an account or a right. Usually empty.</param>
/// <param name="Objects">Those that it created, wrote, added to or erased.</param>
/// <param name="EmptiedFiles">Files in which it erased objects that are not listed, as dropping one does.</param>
/// <param name="DroppedFiles">The files that it dropped.</param>
/// <param name="Indexes">The indexes that it changed.</param>
/// <param name="DroppedIndexes">The indexes that it dropped.</param>
/// <param name="ChangedCatalogue">It changed a global name, or created or dropped a file or an index.</param>
public sealed record TrailEntry(
    string Position, ulong Commit, DateTimeOffset Time, string Account, string Label, string Event,
    IReadOnlyList<ObjectId> Objects, IReadOnlyList<FileId> EmptiedFiles, IReadOnlyList<FileId> DroppedFiles,
    IReadOnlyList<IndexId> Indexes, IReadOnlyList<IndexId> DroppedIndexes, bool ChangedCatalogue);

/// <summary>Some of the answer to <see cref="Database.Commits"/> or <see cref="Database.History"/>.</summary>
/// <param name="Entries">In the order of the call.</param>
/// <param name="Next">Give this position to the same call to go on.</param>
/// <param name="More">Otherwise the call has come to the end, for now.</param>
/// <param name="Begins">The trail knows nothing up to this position.</param>
public sealed record TrailPage(IReadOnlyList<TrailEntry> Entries, string Next, bool More, string Begins);

public sealed unsafe partial class Database
{
    /// <summary>The trail's newest position. Every commit that has been acknowledged is at it or before it.</summary>
    public string Position(CancellationToken cancellationToken = default)
    {
        using var scope = new CancellationScope(cancellationToken);
        byte* position;
        handle.Check(strake_position(handle.Raw, &position));
        return Utf8.DecodeAndFree(position);
    }

    /// <summary>The entries that follow a position, oldest first. With no position they are the trail's first.</summary>
    /// <param name="files">With any, only the commits that changed them are listed, and no other objects.</param>
    /// <exception cref="TrailGapException">The next entries are gone, or a new history begins. A mirror must read everything again.</exception>
    /// <exception cref="HistoryDiscardedException">This database has never had that position.</exception>
    public TrailPage Commits(
        string? after = null, IEnumerable<FileId>? files = null, int most = 1000, CancellationToken cancellationToken = default)
    {
        FileId[] allFiles = files?.ToArray() ?? [];
        var count = (nuint)Arguments.Positive(most, nameof(most));
        using var scope = new CancellationScope(cancellationToken);
        nint page;
        fixed (FileId* fileIds = allFiles)
        fixed (byte* position = Utf8.Terminated(after, nameof(after)))
        {
            handle.Check(strake_commits(handle.Raw, position, fileIds, (nuint)allFiles.Length, count, &page));
        }
        return TakeTrailPage(page);
    }

    /// <summary>The commits before a position that changed an object, newest first. With none they are the latest.</summary>
    /// <exception cref="TrailGapException">The next entries are damaged.</exception>
    /// <exception cref="HistoryDiscardedException">This database has never had that position.</exception>
    public TrailPage History(ObjectId id, string? before = null, int most = 100, CancellationToken cancellationToken = default)
    {
        var count = (nuint)Arguments.Positive(most, nameof(most));
        using var scope = new CancellationScope(cancellationToken);
        nint page;
        fixed (byte* position = Utf8.Terminated(before, nameof(before)))
        {
            handle.Check(strake_history(handle.Raw, id, position, count, &page));
        }
        return TakeTrailPage(page);
    }

    private TrailPage TakeTrailPage(nint page)
    {
        try
        {
            strake_trail_info* info;
            handle.Check(strake_trail_page_info(page, &info));
            for (var entries = new List<TrailEntry>(); ;)
            {
                strake_trail_entry* next;
                handle.Check(strake_trail_page_next(page, &next));
                if (next == null) return new(entries, Utf8.Decode(info->next), info->more != 0, Utf8.Decode(info->begins));
                entries.Add(new(
                    Utf8.Decode(next->position), next->commit, Arguments.FromUnixNanoseconds(next->time_ns),
                    Utf8.Decode(next->account), Utf8.Decode(next->label), Utf8.Decode(next->@event),
                    Arguments.Copy(next->objects, next->object_count),
                    Arguments.Copy(next->emptied_files, next->emptied_file_count),
                    Arguments.Copy(next->dropped_files, next->dropped_file_count),
                    Arguments.Copy(next->indexes, next->index_count),
                    Arguments.Copy(next->dropped_indexes, next->dropped_index_count), next->catalogue != 0));
            }
        }
        finally
        {
            strake_close(page);
        }
    }
}
