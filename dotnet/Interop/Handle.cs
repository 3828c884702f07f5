using System.Runtime.InteropServices;

namespace Strake.Interop;

// A handle of the C interface. Calls take its raw value, not the SafeHandle: the library itself
// refuses one that is closed, and a SafeHandle would put off the close that is to cancel a call.
//
// Memory that the library has lent is read only under a Loan, which lasts for a copy and never for a call.
// Whatever frees that memory first revokes it, which refuses new loans and waits for those under way.
internal sealed class Handle
{
    private readonly string kind;
    private readonly Owned? owned;
    private readonly Handle keeper; // Counts the loans: a scan's transaction, and otherwise this.
    private nint raw;
    private long revocations;
    private int loans;
    private int closes;

    private Handle(string kind, nint raw, Handle? source, Owned? owned, Handle? keeper = null) =>
        (this.kind, this.raw, Source, this.owned, this.keeper) = (kind, raw, source, owned, keeper ?? this);

    public static Handle Own(string kind, nint raw, Handle? source) => new(kind, raw, source, new Owned(raw));

    // For one that the library closes.
    public static Handle Borrow(string kind, nint raw, Handle source) => new(kind, raw, source, null);

    // The library closes it with its transaction.
    public static Handle OfScan(nint raw, Handle transaction) => new("scan", raw, transaction, null, transaction);

    // What it came from. That is kept alive, since closing it would cancel this one's calls.
    public Handle? Source { get; }

    public bool IsOpen => raw != 0;

    public nint Raw => raw != 0 ? raw : ThrowDisposed();

    // Changes whenever the memory that the library has lent through this handle may have gone.
    public long Stamp => revocations + (Source?.revocations ?? 0);

    // Whether what was lent under that stamp is still there.
    public bool StillLends(long stamp) => Stamp == stamp && IsOpen && keeper.IsOpen;

    public Loan Lend(long stamp)
    {
        Interlocked.Increment(ref keeper.loans);
        if (StillLends(stamp)) return new(keeper);
        Interlocked.Decrement(ref keeper.loans);
        throw Revoked();
    }

    public static ObjectDisposedException Revoked() => new(
        nameof(Bytes), "Their transaction has ended or released them, or their scan has moved on. Keep bytes with ToArray.");

    public void RevokeBytes()
    {
        Interlocked.Increment(ref revocations);
        for (SpinWait wait = default; Volatile.Read(ref keeper.loans) != 0;) wait.SpinOnce();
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

    // It also keeps the collector from ending the transaction. The default is for memory that was not lent.
    public readonly struct Loan(Handle? keeper) : IDisposable
    {
        public void Dispose()
        {
            if (keeper != null) Interlocked.Decrement(ref keeper.loans);
        }
    }

    private sealed class Owned : SafeHandle
    {
        public Owned(nint raw) : base(IntPtr.Zero, ownsHandle: true) => SetHandle(raw);

        public override bool IsInvalid => handle == IntPtr.Zero;

        protected override bool ReleaseHandle() => strake_close(handle) == ErrorCode.None;
    }
}
