namespace Strake;

/// <summary>What one check-out took. It is a plain value: the check-out itself is on the server.</summary>
/// <param name="Number">Names it to any connection.</param>
/// <param name="Account">Whose it is.</param>
/// <param name="Label">What its owner called it.</param>
/// <param name="Since">By the server's clock.</param>
/// <param name="Objects">Ascending.</param>
/// <param name="Files">Ascending. The name of one that has been dropped is empty.</param>
/// <param name="BrokenBy">The administrator who broke it, if one did.</param>
public sealed record CheckOut(
    ulong Number, string Account, string Label, DateTimeOffset Since, IReadOnlyList<ObjectId> Objects,
    IReadOnlyList<(FileId Id, string Name)> Files, string? BrokenBy);

public sealed unsafe partial class Database
{
    /// <summary>
    /// Keeps other accounts from writing, claiming or checking out the objects and files until <see cref="CheckIn"/>,
    /// whatever becomes of this connection or the server. It takes all or none.
    /// </summary>
    /// <returns>The check-out's number, to keep with the draft.</returns>
    /// <exception cref="ClaimedException">Someone else holds one.</exception>
    /// <exception cref="ClaimLostException">The account has yet to check in a broken check-out of one.</exception>
    public ulong CheckOut(
        IEnumerable<ObjectId>? objects = null, IEnumerable<FileId>? files = null, string? label = null,
        CancellationToken cancellationToken = default)
    {
        ObjectId[] allObjects = objects?.ToArray() ?? [];
        FileId[] allFiles = files?.ToArray() ?? [];
        using var scope = new CancellationScope(cancellationToken);
        ulong number;
        fixed (ObjectId* objectIds = allObjects)
        fixed (FileId* fileIds = allFiles)
        fixed (byte* text = Utf8.Terminated(label, nameof(label)))
        {
            handle.Check(strake_check_out(
                handle.Raw, objectIds, (nuint)allObjects.Length, fileIds, (nuint)allFiles.Length, text, &number));
        }
        return number;
    }

    /// <inheritdoc cref="CheckOut(IEnumerable{ObjectId}, IEnumerable{FileId}, string, CancellationToken)"/>
    public ulong CheckOut(ObjectId id, string? label = null, CancellationToken cancellationToken = default) =>
        CheckOut([id], null, label, cancellationToken);

    /// <inheritdoc cref="CheckOut(IEnumerable{ObjectId}, IEnumerable{FileId}, string, CancellationToken)"/>
    public ulong CheckOut(FileId file, string? label = null, CancellationToken cancellationToken = default) =>
        CheckOut(null, [file], label, cancellationToken);

    /// <summary>Ends a check-out, broken or not.</summary>
    /// <exception cref="NotFoundException">There is no such check-out.</exception>
    /// <exception cref="DeniedException">It is another account's.</exception>
    public void CheckIn(ulong number, CancellationToken cancellationToken = default)
    {
        using var scope = new CancellationScope(cancellationToken);
        handle.Check(strake_check_in(handle.Raw, number));
    }

    /// <summary>For administrators: lets others in, and fails the owner's saves until they check it in.</summary>
    public void BreakCheckOut(ulong number, CancellationToken cancellationToken = default)
    {
        using var scope = new CancellationScope(cancellationToken);
        handle.Check(strake_break_check_out(handle.Raw, number));
    }

    /// <summary>For administrators: removes a check-out, as for an owner who has left.</summary>
    public void ForgetCheckOut(ulong number, CancellationToken cancellationToken = default)
    {
        using var scope = new CancellationScope(cancellationToken);
        handle.Check(strake_forget_check_out(handle.Raw, number));
    }

    /// <summary>Every account's check-outs, oldest first.</summary>
    public IReadOnlyList<CheckOut> CheckOuts(CancellationToken cancellationToken = default)
    {
        using var scope = new CancellationScope(cancellationToken);
        nint list;
        handle.Check(strake_check_outs(handle.Raw, &list));
        try
        {
            for (var all = new List<CheckOut>(); ;)
            {
                strake_check_out_info* next;
                handle.Check(strake_check_outs_next(list, &next));
                if (next == null) return all;
                var files = new (FileId, string)[next->file_count];
                for (int i = 0; i < files.Length; i++) files[i] = (next->files[i], Utf8.Decode(next->file_names[i]));
                all.Add(new(
                    next->number, Utf8.Decode(next->account), Utf8.Decode(next->label),
                    Arguments.FromUnixNanoseconds(next->since_ns), Arguments.Copy(next->objects, next->object_count),
                    files, next->broken_by != null ? Utf8.Decode(next->broken_by) : null));
            }
        }
        finally
        {
            strake_close(list);
        }
    }
}

public sealed partial class Transaction
{
    /// <summary>
    /// Makes the commit throw <see cref="ClaimLostException"/> unless that check-out is this account's, and has been
    /// neither checked in nor broken.
    /// </summary>
    public void RequireCheckOut(ulong number) => handle.Check(strake_require_check_out(handle.Raw, number));
}
