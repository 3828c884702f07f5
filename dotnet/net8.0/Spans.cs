// The members that take or give spans.
namespace Strake;

public readonly ref partial struct Bytes
{
    /// <summary>
    /// The same memory, with no copy. A span is not checked: it must not be used once its transaction has ended or
    /// called <see cref="View.Release"/>, or its scan has moved on. Nor does it keep its transaction from the collector.
    /// </summary>
    public ReadOnlySpan<byte> Span => Checked.Span;

    /// <inheritdoc cref="Span"/>
    public static implicit operator ReadOnlySpan<byte>(Bytes bytes) => bytes.Span;

    /// <summary>Refers to the span's bytes.</summary>
    public static implicit operator Bytes(ReadOnlySpan<byte> span) => new(new Region(span));

    /// <summary>Refers to the span's bytes.</summary>
    public static implicit operator Bytes(Span<byte> span) => new(new Region(span));
}

public partial class View
{
    /// <inheritdoc cref="ReadRange(ObjectId, long, byte[], int, int)"/>
    public int ReadRange(ObjectId id, long offset, Span<byte> buffer) => ReadInto(id, offset, buffer);
}

public sealed partial class Upload
{
    /// <inheritdoc/>
    public override void Write(ReadOnlySpan<byte> buffer) => Append(buffer);
}

internal sealed partial class ObjectStream
{
    public override int Read(Span<byte> buffer) => Advance(view.ReadInto(id, position, buffer));
}
