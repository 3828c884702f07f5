using System.Text;

namespace Strake;

/// <summary>Says which named state of the database is meant. It holds nothing open.</summary>
/// <param name="Name">At most 200 bytes.</param>
/// <param name="Id">Tells it from any earlier or later revision of that name. Zero means whichever has the name.</param>
public sealed record Revision(string Name, uint Id = 0);

/// <summary>A revision, as the server lists it.</summary>
/// <param name="Revision">Which one.</param>
/// <param name="Commit">It has every commit up to this one.</param>
/// <param name="Created">By the server's clock.</param>
/// <param name="Account">Who created it.</param>
/// <param name="Bytes">About how much the server keeps for it.</param>
/// <param name="OwnBytes">How much of that dropping it would free.</param>
public sealed record RevisionInfo(
    Revision Revision, ulong Commit, DateTimeOffset Created, string Account, long Bytes, long OwnBytes);

/// <summary>What happens to an object or key on the way from a revision to a view.</summary>
public enum DifferenceKind
{
    /// <summary>Only the view has it.</summary>
    Created = 0,

    /// <summary>Both have it.</summary>
    Changed = 1,

    /// <summary>Only the revision has it.</summary>
    Erased = 2,
}

/// <summary>An object that is not the same in a revision and a view.</summary>
/// <param name="Id">The object.</param>
/// <param name="File">Its file.</param>
/// <param name="Kind">What happened to it.</param>
public readonly record struct Difference(ObjectId Id, FileId File, DifferenceKind Kind);

/// <summary>A name or key that is not bound alike in a revision and a view.</summary>
/// <param name="KeyBytes">The key as it is stored.</param>
/// <param name="Before">In the revision.</param>
/// <param name="After">In the view.</param>
/// <param name="Kind">What happened to it.</param>
public readonly record struct KeyDifference(byte[] KeyBytes, ObjectId? Before, ObjectId? After, DifferenceKind Kind)
{
    /// <summary>The key, decoded as UTF-8.</summary>
    public string Key => Encoding.UTF8.GetString(KeyBytes);
}

/// <summary>What <see cref="Transaction.Revert"/> did to a file's objects.</summary>
/// <param name="Revived">Those that had been erased.</param>
/// <param name="Rewritten">Those that had been changed.</param>
/// <param name="Erased">Those that the revision lacks.</param>
/// <param name="StoppedAfter">Where to go on from, unless it has finished.</param>
public readonly record struct Reverted(long Revived, long Rewritten, long Erased, ObjectId? StoppedAfter);

public sealed unsafe partial class Database
{
    /// <summary>Names the present state. It copies nothing, and is as durable as a commit.</summary>
    /// <exception cref="AlreadyExistsException">A revision has that name.</exception>
    public Revision CreateRevision(string name, CancellationToken cancellationToken = default)
    {
        using var scope = new CancellationScope(cancellationToken);
        Bytes text = name;
        uint id;
        fixed (byte* data = text.Argument) handle.Check(strake_create_revision(handle.Raw, text.At(data), &id));
        return new(name, id);
    }

    /// <summary>Names the present state for a while. The server then drops the revision by itself.</summary>
    /// <exception cref="AlreadyExistsException">A revision has that name.</exception>
    public Revision CreateRevision(string name, TimeSpan expiresAfter, CancellationToken cancellationToken = default)
    {
        using var scope = new CancellationScope(cancellationToken);
        ulong milliseconds = Arguments.Milliseconds(expiresAfter, nameof(expiresAfter));
        Bytes text = name;
        uint id;
        fixed (byte* data = text.Argument) handle.Check(strake_create_expiring_revision(handle.Raw, text.At(data), milliseconds, &id));
        return new(name, id);
    }

    /// <summary>For administrators. Its open views get <see cref="SnapshotExpiredException"/>.</summary>
    /// <exception cref="NotFoundException">There is no such revision.</exception>
    public void DropRevision(Revision revision, CancellationToken cancellationToken = default)
    {
        using var scope = new CancellationScope(cancellationToken);
        using var pinned = new PinnedRevision(Arguments.NotNull(revision, nameof(revision)));
        handle.Check(strake_drop_revision(handle.Raw, &pinned.Value));
    }

    /// <summary>All revisions, oldest first.</summary>
    public IReadOnlyList<RevisionInfo> Revisions(CancellationToken cancellationToken = default)
    {
        using var scope = new CancellationScope(cancellationToken);
        nint list;
        handle.Check(strake_revisions(handle.Raw, &list));
        try
        {
            for (var all = new List<RevisionInfo>(); ;)
            {
                strake_revision_info* next;
                handle.Check(strake_revisions_next(list, &next));
                if (next == null) return all;
                all.Add(new(
                    new(Utf8.Decode(next->revision.name), next->revision.id), next->commit,
                    Arguments.FromUnixNanoseconds(next->created_ns), Utf8.Decode(next->account), (long)next->bytes,
                    (long)next->own_bytes));
            }
        }
        finally
        {
            strake_close(list);
        }
    }
}

public unsafe partial class View
{
    private delegate ErrorCode OpenDifferences(nint txn, strake_revision* from, nint* scan);

    /// <summary>
    /// The objects that differ between a revision and this view, by ascending id. Either may be the older. A
    /// <see cref="Transaction"/> cannot be compared.
    /// </summary>
    /// <param name="file">If given, only that file's.</param>
    public IEnumerable<Difference> Changes(Revision from, FileId? file = null) => ScanDifferences(
        (txn, revision, scan) => strake_changes(txn, revision, file ?? default, scan), from,
        next => new Difference(next.@object, next.file, (DifferenceKind)next.kind));

    /// <summary>The keys of an index that differ between a revision and this view, in order.</summary>
    public IEnumerable<KeyDifference> ChangedKeys(Revision from, IndexId index) =>
        ScanDifferences((txn, revision, scan) => strake_changed_keys(txn, revision, index, scan), from, ToKeyDifference);

    /// <summary>The names that differ between a revision and this view, in order.</summary>
    public IEnumerable<KeyDifference> ChangedNames(Revision from) =>
        ScanDifferences(strake_changed_names, from, ToKeyDifference);

    private static KeyDifference ToKeyDifference(strake_difference next) =>
        new(Arguments.Copy(next.key), next.before.OrNull(), next.after.OrNull(), (DifferenceKind)next.kind);

    private Scan<T> ScanDifferences<T>(OpenDifferences open, Revision from, Func<strake_difference, T> convert)
        where T : struct
    {
        Arguments.NotNull(from, nameof(from));
        return new(handle, Open, scan => new DifferenceCursor<T>(scan, convert));

        ErrorCode Open(nint txn, nint* scan)
        {
            using var pinned = new PinnedRevision(from);
            return open(txn, &pinned.Value, scan);
        }
    }
}

public sealed unsafe partial class Transaction
{
    /// <summary>
    /// Makes the objects of the file that had this name in the revision what they were there, under their old ids, and
    /// erases its others. Names and keys stay as they are.
    /// </summary>
    /// <param name="partAfter">
    /// If given, it reverts only objects above that id, and stops after about 32 MiB. Begin with
    /// <c>default(ObjectId)</c>, and give <see cref="Reverted.StoppedAfter"/> to the next transaction.
    /// </param>
    /// <exception cref="NotFoundException">There is no such revision, or it has no such file.</exception>
    public Reverted Revert(Bytes file, Revision to, ObjectId? partAfter = null)
    {
        using var pinned = new PinnedRevision(Arguments.NotNull(to, nameof(to)));
        ObjectId after = partAfter ?? default;
        strake_reverted done;
        fixed (byte* data = file.Argument)
        {
            handle.Check(strake_revert(handle.Raw, file.At(data), &pinned.Value, partAfter != null ? &after : null, &done));
        }
        return new((long)done.revived, (long)done.rewritten, (long)done.erased, done.stopped_after.OrNull());
    }
}
