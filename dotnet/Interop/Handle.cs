using System.Runtime.InteropServices;

namespace Strake.Interop;

// A handle of the C interface. Calls take its raw value, not the SafeHandle: the library itself
// refuses one that is closed, and a SafeHandle would put off the close that is to cancel a call.
//
// Memory that the library has lent is read only under `lock (Keeper)`, for a copy and never for a call. Its stamp is
// taken before the call that lends it. Whatever frees that memory first revokes it, which waits for that lock.
internal sealed class Handle
{
    private readonly string kind;
    private readonly Owned? owned;
    private nint raw;
    private long revocations;
    private bool freeing;
    private int closes;

    private Handle(string kind, nint raw, Handle? source, Owned? owned, Handle? keeper = null) =>
        (this.kind, this.raw, Source, this.owned, Keeper) = (kind, raw, source, owned, keeper ?? this);

    public static Handle Own(string kind, nint raw, Handle? source) => new(kind, raw, source, new Owned(raw));

    // For one that the library closes.
    public static Handle Borrow(string kind, nint raw, Handle source) => new(kind, raw, source, null);

    // The library closes it with its transaction.
    public static Handle OfScan(nint raw, Handle transaction) => new("scan", raw, transaction, null, transaction);

    // What it came from. That is kept alive, since closing it would cancel this one's calls.
    public Handle? Source { get; }

    // A scan's transaction, and otherwise this. Locking it also keeps the collector from ending it.
    public Handle Keeper { get; }

    public bool IsOpen => raw != 0;

    public nint Raw => raw != 0 ? raw : ThrowDisposed();

    // Changes whenever the memory that the library has lent through this handle may have gone.
    public long Stamp => revocations + (Source?.revocations ?? 0);

    // Throws unless what was lent under that stamp is still there.
    public void RequireLent(long stamp)
    {
        if (Stamp != stamp || !IsOpen || !Keeper.IsOpen || Keeper.freeing) ThrowRevoked();
    }

    public void RevokeBytes()
    {
        revocations++; // First, so that a reader cannot keep the lock by taking it again and again.
        lock (Keeper) { }
    }

    // Makes a call that frees all that has been lent, even while the call is under way.
    public void Free(Func<nint, ErrorCode> call)
    {
        try
        {
            freeing = true;
            RevokeBytes();
            Check(call(Raw));
        }
        finally
        {
            Interlocked.Increment(ref revocations);
            Volatile.Write(ref freeing, false);
        }
    }

    // Every call's code comes here, which also keeps the finalizer away until the call is over.
    public void Check(ErrorCode code)
    {
        Errors.Check(code);
        GC.KeepAlive(this);
    }

    // False if it had been closed before.
    public bool Close()
    {
        bool first = Interlocked.Exchange(ref closes, 1) == 0;
        raw = 0;
        RevokeBytes();
        owned?.Dispose();
        return first;
    }

    private nint ThrowDisposed() => throw new ObjectDisposedException(kind, $"This {kind} has ended.");

    private static void ThrowRevoked() => throw new ObjectDisposedException(
        nameof(Bytes), "Their transaction has ended or released them, or their scan has moved on. Keep bytes with ToArray.");

    private sealed class Owned : SafeHandle
    {
        public Owned(nint raw) : base(IntPtr.Zero, ownsHandle: true) => SetHandle(raw);

        public override bool IsInvalid => handle == IntPtr.Zero;

        protected override bool ReleaseHandle() => strake_close(handle) == ErrorCode.None;
    }
}
