using System.Text;

namespace Strake;

/// <summary>An object of a file.</summary>
public readonly struct Entry
{
    private readonly strake_bytes bytes;
    private readonly Handle scan;
    private readonly long stamp;

    internal Entry(ObjectId id, strake_bytes bytes, Handle scan, long stamp)
    {
        Id = id;
        this.bytes = bytes;
        this.scan = scan;
        this.stamp = stamp;
    }

    /// <summary>The object's id.</summary>
    public ObjectId Id { get; }

    /// <summary>Its bytes, which last only until the scan moves on.</summary>
    public Bytes Bytes => Bytes.Lent(bytes, scan, stamp);
}

/// <summary>A name or key, and what it stands for. It outlasts its transaction.</summary>
public readonly struct Binding<TId>
{
    internal Binding(byte[] key, TId id) => (KeyBytes, Id) = (key, id);

    /// <summary>The key, decoded as UTF-8.</summary>
    public string Key => Encoding.UTF8.GetString(KeyBytes);

    /// <summary>The key as it is stored.</summary>
    public byte[] KeyBytes { get; }

    /// <summary>The object, file or index.</summary>
    public TId Id { get; }

    /// <summary>For <c>foreach (var (key, id) in ...)</c>.</summary>
    public void Deconstruct(out string key, out TId id) => (key, id) = (Key, Id);
}

/// <summary>The order of a scan of keys.</summary>
public enum Order
{
    /// <summary>The lowest key first.</summary>
    Ascending,

    /// <summary>The highest key first.</summary>
    Descending,
}

/// <summary>Which keys to scan, such as <c>KeyRange.Prefix("deck/")</c> or <c>KeyRange.All.From("a").Before("c")</c>.</summary>
public sealed class KeyRange
{
    private readonly byte[] prefix;
    private readonly byte[] from;
    private readonly byte[]? before;

    private KeyRange(byte[] prefix, byte[] from, byte[]? before) => (this.prefix, this.from, this.before) = (prefix, from, before);

    /// <summary>Every key.</summary>
    public static KeyRange All { get; } = new([], [], null);

    /// <summary>The keys that begin with these bytes.</summary>
    public static KeyRange Prefix(Bytes prefix) => new(prefix.ToArray(), [], null);

    /// <summary>This range, with a key as its lower bound, which it includes.</summary>
    public KeyRange From(Bytes key) => new(prefix, key.ToArray(), before);

    /// <summary>This range, with a key as its upper bound, which it leaves out.</summary>
    public KeyRange Before(Bytes key) => new(prefix, from, key.ToArray());

    internal unsafe delegate ErrorCode Use(strake_range* range);

    internal unsafe ErrorCode Lend(Order order, Use use)
    {
        byte nothing = 0; // An empty array has no address, and a null bound would be no bound.
        fixed (byte* start = prefix, lower = from, upper = before)
        {
            var range = new strake_range
            {
                size = (nuint)sizeof(strake_range),
                prefix = Arguments.Pinned(start, prefix.Length),
                from = Arguments.Pinned(lower, from.Length),
                before = Arguments.Pinned(before?.Length == 0 ? &nothing : upper, before?.Length ?? 0),
                reverse = order == Order.Descending ? 1 : 0,
            };
            return use(&range);
        }
    }
}

public unsafe partial class View
{
    private delegate ErrorCode OpenKeys(nint txn, strake_range* range, nint* scan);

    /// <summary>
    /// The file's objects in ascending order of id, in bounded memory. Like every scan it begins when it is enumerated,
    /// which must be before the transaction ends. It visits what existed then and still does when it is reached.
    /// </summary>
    /// <param name="after">Only the objects with higher ids.</param>
    /// <exception cref="NotFoundException">The file does not exist.</exception>
    public IEnumerable<Entry> Scan(FileId file, ObjectId after = default) => new Scan<Entry>(
        handle,
        (txn, scan) => after == default ? strake_scan_file(txn, file, scan) : strake_scan_file_after(txn, file, after, scan),
        scan => new FileCursor(scan));

    /// <summary>The index's keys, in order. By default, all of them.</summary>
    /// <exception cref="NotFoundException">The index does not exist.</exception>
    public IEnumerable<Binding<ObjectId>> Scan(IndexId index, KeyRange? range = null, Order order = Order.Ascending) =>
        ScanKeys((txn, keys, scan) => strake_scan_index(txn, index, keys, scan), range, order, id => new ObjectId(id));

    /// <summary>The names of objects, in order.</summary>
    public IEnumerable<Binding<ObjectId>> Names(KeyRange? range = null, Order order = Order.Ascending) =>
        ScanKeys(strake_scan_names, range, order, id => new ObjectId(id));

    /// <summary>The files, in order of name.</summary>
    public IEnumerable<Binding<FileId>> Files(KeyRange? range = null, Order order = Order.Ascending) =>
        ScanKeys(strake_scan_files, range, order, id => new FileId((uint)id));

    /// <summary>The indexes, in order of name.</summary>
    public IEnumerable<Binding<IndexId>> Indexes(KeyRange? range = null, Order order = Order.Ascending) =>
        ScanKeys(strake_scan_indexes, range, order, id => new IndexId((uint)id));

    private Scan<Binding<TId>> ScanKeys<TId>(OpenKeys open, KeyRange? range, Order order, Func<ulong, TId> toId) => new(
        handle,
        (txn, scan) => (range ?? KeyRange.All).Lend(order, keys => open(txn, keys, scan)),
        scan => new KeyCursor<TId>(scan, toId));
}
