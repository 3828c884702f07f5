namespace Strake;

/// <summary>
/// Keeps other connections from writing some objects, across any number of transactions. Readers are not affected.
/// Keep a reference to it: it ends when it is disposed or collected. It is for one thread at a time.
/// </summary>
/// <remarks>
/// It is lost with its session. A commit on its connection that would then overwrite another's change to one of its
/// objects throws <see cref="ClaimLostException"/>.
/// </remarks>
public sealed unsafe class Claim : IDisposable
{
    private readonly Handle handle;

    internal Claim(Handle handle) => this.handle = handle;

    /// <summary>False for good once it has been released, disposed or lost. It may ask the server.</summary>
    public bool IsHeld(CancellationToken cancellationToken = default)
    {
        if (!handle.IsOpen) return false;
        using var scope = new CancellationScope(cancellationToken);
        int held;
        handle.Check(strake_claim_held(handle.Raw, &held));
        return held != 0;
    }

    /// <summary>Frees the objects. If it was lost, a save over an earlier change is still refused.</summary>
    public void Release(CancellationToken cancellationToken = default)
    {
        if (!handle.IsOpen) return;
        using var scope = new CancellationScope(cancellationToken);
        handle.Check(strake_claim_release(handle.Raw));
    }

    /// <summary>
    /// Frees the objects, and waits at most a quarter of a second for the server. If the claim was lost, a later claim of
    /// its objects keeps its check.
    /// </summary>
    public void Dispose() => handle.Close();
}

public sealed unsafe partial class Database
{
    /// <summary>Claims all of the objects or none.</summary>
    /// <param name="label">Shown to whoever runs into the claim.</param>
    /// <exception cref="ClaimedException">Someone else holds one.</exception>
    /// <exception cref="NotFoundException">One does not exist.</exception>
    public Claim Claim(IEnumerable<ObjectId> objects, string? label = null, CancellationToken cancellationToken = default)
    {
        ObjectId[] all = Arguments.ToArray(objects, nameof(objects));
        using var scope = new CancellationScope(cancellationToken);
        nint claim;
        fixed (ObjectId* ids = all)
        fixed (byte* text = Utf8.Terminated(label, nameof(label)))
        {
            handle.Check(strake_claim_objects(handle.Raw, ids, (nuint)all.Length, text, &claim));
        }
        return new Claim(Handle.Own(nameof(Claim), claim, handle));
    }

    /// <inheritdoc cref="Claim(IEnumerable{ObjectId}, string, CancellationToken)"/>
    public Claim Claim(ObjectId id, string? label = null, CancellationToken cancellationToken = default) =>
        Claim([id], label, cancellationToken);
}
