using System.ComponentModel;
using System.Text;

namespace Strake;

/// <summary>
/// An object's contents, a name or a key. Strings (as UTF-8), arrays and spans convert to it by themselves.
/// </summary>
/// <remarks>
/// What a transaction reads is not copied: it points into the cache, until the transaction ends or calls
/// <see cref="View.Release"/>. After that its use throws <see cref="ObjectDisposedException"/>. Keep it with
/// <see cref="ToArray"/> or <see cref="ToString"/>.
/// </remarks>
public readonly unsafe ref partial struct Bytes
{
    private readonly Region region;
    private readonly Handle? lender;
    private readonly long stamp;

    private Bytes(Region region, Handle? lender = null, long stamp = 0)
    {
        this.region = region;
        this.lender = lender;
        this.stamp = stamp;
    }

    /// <summary>The number of bytes.</summary>
    public int Length => region.Length;

    /// <summary>The byte at an index.</summary>
    public byte this[int index] => Read<byte>(index);

    private Region Checked
    {
        get
        {
            lender?.RequireLent(stamp);
            return region;
        }
    }

    // What to pin for a call. Lent bytes are copied, since their transaction may end while the call waits.
    internal Region Argument => lender == null ? region : new(ToArray(), 0, Length);

    /// <summary>Encodes the text as UTF-8.</summary>
    public static implicit operator Bytes(string text) => Utf8.Strict.GetBytes(Arguments.NotNull(text, nameof(text)));

    /// <summary>Refers to the array's bytes.</summary>
    public static implicit operator Bytes(byte[] array) =>
        new(new Region(Arguments.NotNull(array, nameof(array)), 0, array.Length));

    /// <summary>Refers to the segment's bytes.</summary>
    public static implicit operator Bytes(ArraySegment<byte> segment) =>
        new(new Region(Arguments.NotNull(segment.Array, nameof(segment)), segment.Offset, segment.Count));

    /// <summary>A copy of a number or a struct, as it lies in memory: little-endian, and with its padding.</summary>
    public static Bytes Of<T>(T value) where T : unmanaged => new Region(&value, sizeof(T)).ToArray();

    /// <summary>The number or struct that begins at an offset. It undoes <see cref="Of"/>.</summary>
    public T Read<T>(int offset = 0) where T : unmanaged
    {
        CheckRange(offset, sizeof(T));
        if (lender == null) return ReadUnlocked<T>(offset);
        lock (lender.Keeper) return ReadUnlocked<T>(offset);
    }

    /// <summary>Some of the bytes, with no copy.</summary>
    public Bytes Slice(int start, int length)
    {
        CheckRange(start, length);
        return new(region.Slice(start, length), lender, stamp);
    }

    /// <summary>A copy, which outlasts the transaction.</summary>
    public byte[] ToArray()
    {
        if (lender == null) return region.ToArray();
        lock (lender.Keeper) return Checked.ToArray();
    }

    /// <summary>Decodes the bytes as UTF-8. Any that are not become U+FFFD.</summary>
    public override string ToString()
    {
        if (lender == null) return DecodeUnlocked();
        lock (lender.Keeper) return DecodeUnlocked();
    }

    /// <summary>For the <c>fixed</c> statement.</summary>
    [EditorBrowsable(EditorBrowsableState.Never)]
    public ref readonly byte GetPinnableReference() => ref Checked.GetPinnableReference();

    internal static Bytes Lent(strake_bytes bytes, Handle lender, long stamp)
    {
        if (bytes.size > int.MaxValue) ThrowTooLarge();
        return new(new Region(bytes.data, (int)bytes.size), lender, stamp);
    }

    // `pinned` is what `fixed` gave for Argument.
    internal strake_bytes At(byte* pinned) => Arguments.Pinned(pinned, Length);

    private T ReadUnlocked<T>(int offset) where T : unmanaged
    {
        fixed (byte* data = this) return *(T*)(data + offset);
    }

    private string DecodeUnlocked()
    {
        fixed (byte* data = this) return Length == 0 ? "" : Encoding.UTF8.GetString(data, Length);
    }

    private void CheckRange(int start, int length)
    {
        if ((ulong)(uint)start + (uint)length > (uint)Length) ThrowOutOfRange(start, length, Length);
    }

    private static void ThrowOutOfRange(int start, int length, int size) =>
        throw new ArgumentOutOfRangeException(nameof(start), $"There are {size} bytes, so not {length} at {start}.");

    private static void ThrowTooLarge() => throw new LimitExceededException(
        new Failure(ErrorCode.LimitExceeded, false, "the object is 2 GiB or larger: read it with OpenRead or ReadRange"));
}
