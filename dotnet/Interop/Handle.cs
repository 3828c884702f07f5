using System.Runtime.InteropServices;

namespace Strake.Interop;

// A handle of the C interface. Calls take its raw value, not the SafeHandle: the library itself
// refuses one that is closed, and a SafeHandle would put off the close that is to cancel a call.
internal sealed class Handle
{
    private readonly string kind;
    private readonly Owned? owned;
    private nint raw;
    private long revocations;

    private Handle(string kind, nint raw, Handle? source, Owned? owned) =>
        (this.kind, this.raw, Source, this.owned) = (kind, raw, source, owned);

    public static Handle Own(string kind, nint raw, Handle? source) => new(kind, raw, source, new Owned(raw));

    // For one that the library closes.
    public static Handle Borrow(string kind, nint raw, Handle source) => new(kind, raw, source, null);

    // What it came from. That is kept alive, since closing it would cancel this one's calls.
    public Handle? Source { get; }

    public bool IsOpen => raw != 0;

    public nint Raw => raw != 0 ? raw : ThrowDisposed();

    // Changes whenever the memory that the library has lent through this handle may have gone.
    public long Stamp => revocations + (Source?.revocations ?? 0);

    public void RevokeBytes() => revocations++;

    // Every call's code comes here, which also keeps the finalizer away until the call is over.
    public void Check(ErrorCode code)
    {
        Errors.Check(code);
        GC.KeepAlive(this);
    }

    public void Close()
    {
        RevokeBytes();
        raw = 0;
        owned?.Dispose();
    }

    private nint ThrowDisposed() => throw new ObjectDisposedException(kind, $"This {kind} has ended.");

    private sealed class Owned : SafeHandle
    {
        public Owned(nint raw) : base(IntPtr.Zero, ownsHandle: true) => SetHandle(raw);

        public override bool IsInvalid => handle == IntPtr.Zero;

        protected override bool ReleaseHandle() => strake_close(handle) == ErrorCode.None;
    }
}
