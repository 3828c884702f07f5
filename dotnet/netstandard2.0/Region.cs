namespace Strake.Interop;

// Bytes in an array or in native memory. .NET Framework has no spans of its own.
internal readonly unsafe struct Region
{
    private readonly byte[]? array;
    private readonly nint place; // An index into the array, or else an address.

    public Region(byte[]? array, nint place, int length) => (this.array, this.place, Length) = (array, place, length);

    public Region(void* data, int length) : this(null, (nint)data, length)
    {
    }

    public int Length { get; }

    public ref readonly byte GetPinnableReference() => ref array != null && Length > 0 ? ref array[place] : ref *(byte*)place;

    public Region Slice(int start, int length) => new(array, place + start, length);

    public byte[] ToArray()
    {
        var copy = new byte[Length];
        fixed (byte* from = this, to = copy) Buffer.MemoryCopy(from, to, Length, Length);
        return copy;
    }
}
