using System.Globalization;

namespace Strake;

/// <summary>Names one object for ever: a history never reuses an id. The default is no object.</summary>
/// <param name="Value">The number, to store or to pass to another language.</param>
public readonly record struct ObjectId(ulong Value) : IComparable<ObjectId>
{
    /// <inheritdoc/>
    public int CompareTo(ObjectId other) => Value.CompareTo(other.Value);

    /// <summary>The number, in decimal.</summary>
    public override string ToString() => Value.ToString(CultureInfo.InvariantCulture);

    internal ObjectId? OrNull() => Value != 0 ? this : null;
}

/// <summary>A group of objects that are stored, scanned and locked together.</summary>
/// <param name="Value">The number, to store or to pass to another language.</param>
public readonly record struct FileId(uint Value) : IComparable<FileId>
{
    /// <inheritdoc/>
    public int CompareTo(FileId other) => Value.CompareTo(other.Value);

    /// <summary>The number, in decimal.</summary>
    public override string ToString() => Value.ToString(CultureInfo.InvariantCulture);

    internal FileId? OrNull() => Value != 0 ? this : null;
}

/// <summary>A transactional map from keys to object ids. Keys are any bytes, ordered byte by byte.</summary>
/// <param name="Value">The number, to store or to pass to another language.</param>
public readonly record struct IndexId(uint Value) : IComparable<IndexId>
{
    /// <inheritdoc/>
    public int CompareTo(IndexId other) => Value.CompareTo(other.Value);

    /// <summary>The number, in decimal.</summary>
    public override string ToString() => Value.ToString(CultureInfo.InvariantCulture);

    internal IndexId? OrNull() => Value != 0 ? this : null;
}

/// <summary>Names a transaction to any process, before and after it commits.</summary>
/// <param name="Text">As C, C++, Python and <c>strake outcome</c> write it.</param>
public sealed record TransactionId(string Text)
{
    /// <summary>The text.</summary>
    public override string ToString() => Text;
}

/// <summary>A point within one transaction, which it can go back to.</summary>
public readonly record struct Savepoint
{
    internal Savepoint(ulong number) => Number = number;

    internal ulong Number { get; }
}
