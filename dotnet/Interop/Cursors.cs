using System.Collections;

namespace Strake.Interop;

// A scan that has yet to begin. Each enumeration opens one in the library.
internal sealed unsafe class Scan<T>(Handle transaction, Scan<T>.Open open, Func<Handle, Cursor<T>> cursorOver) : IEnumerable<T>
{
    public delegate ErrorCode Open(nint txn, nint* scan);

    public IEnumerator<T> GetEnumerator()
    {
        nint scan;
        transaction.Check(open(transaction.Raw, &scan));
        return cursorOver(Handle.OfScan(scan, transaction));
    }

    IEnumerator IEnumerable.GetEnumerator() => GetEnumerator();
}

// The library closes a scan with its transaction, so this needs no finalizer.
internal abstract unsafe class Cursor<T>(Handle handle) : IEnumerator<T>
{
    protected readonly Handle scan = handle;
    protected long stamp; // Of the last step.

    public abstract T Current { get; }

    object? IEnumerator.Current => Current;

    public abstract bool MoveNext();

    public void Reset() => throw new NotSupportedException("Enumerate the scan again.");

    public void Dispose()
    {
        nint raw = scan.IsOpen && scan.Source!.IsOpen ? scan.Raw : 0;
        scan.Close();
        strake_close(raw);
    }

    // Gives the handle for the next step, which ends the last one's bytes.
    protected nint BeginStep()
    {
        _ = scan.Source!.Raw;
        scan.RevokeBytes();
        stamp = scan.Stamp;
        return scan.Raw;
    }

    protected strake_entry* NextEntry()
    {
        strake_entry* next;
        scan.Check(strake_scan_next(BeginStep(), &next));
        return next;
    }
}

// It keeps plain numbers, since storing a whole Entry took as long as the library's step.
internal sealed unsafe class FileCursor(Handle handle) : Cursor<Entry>(handle)
{
    private ObjectId id;
    private strake_bytes bytes;
    private long entryStamp;

    public override Entry Current => new(id, bytes, scan, entryStamp);

    public override bool MoveNext()
    {
        strake_entry* next = NextEntry();
        if (next == null) return false;
        lock (scan.Keeper)
        {
            scan.RequireLent(stamp);
            id = new(next->id);
            bytes = next->bytes;
            entryStamp = stamp;
        }
        return true;
    }
}

internal sealed unsafe class KeyCursor<TId>(Handle handle, Func<ulong, TId> toId) : Cursor<Binding<TId>>(handle)
{
    private Binding<TId> current;

    public override Binding<TId> Current => current;

    public override bool MoveNext()
    {
        strake_entry* next = NextEntry();
        if (next == null) return false;
        lock (scan.Keeper)
        {
            scan.RequireLent(stamp);
            current = new(Arguments.Copy(next->bytes), toId(next->id));
        }
        return true;
    }
}

internal sealed unsafe class DifferenceCursor<T>(Handle handle, Func<strake_difference, T> convert) : Cursor<T>(handle)
    where T : struct
{
    private T current;

    public override T Current => current;

    public override bool MoveNext()
    {
        strake_difference* next;
        scan.Check(strake_scan_next_difference(BeginStep(), &next));
        if (next == null) return false;
        lock (scan.Keeper)
        {
            scan.RequireLent(stamp);
            current = convert(*next);
        }
        return true;
    }
}
