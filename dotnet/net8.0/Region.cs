using System.Runtime.InteropServices;

namespace Strake.Interop;

// Bytes in an array, in native memory or in any other span.
internal readonly unsafe ref struct Region
{
    public readonly ReadOnlySpan<byte> Span;

    public Region(ReadOnlySpan<byte> span) => Span = span;

    public Region(byte[] array, int offset, int length) => Span = new(array, offset, length);

    public Region(void* data, int length) => Span = new(data, length);

    public int Length => Span.Length;

    public ref readonly byte GetPinnableReference() => ref MemoryMarshal.GetReference(Span);

    public Region Slice(int start, int length) => new(Span.Slice(start, length));

    public byte[] ToArray() => Span.ToArray();
}
