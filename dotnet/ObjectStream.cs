namespace Strake;

// What View.OpenRead gives.
internal sealed partial class ObjectStream(View view, ObjectId id) : Stream
{
    private long position;

    public override bool CanRead => true;

    public override bool CanSeek => true;

    public override bool CanWrite => false;

    public override long Length => view.Size(id);

    public override long Position
    {
        get => position;
        set => position = (long)Arguments.NotNegative(value, nameof(value));
    }

    public override int Read(byte[] buffer, int offset, int count) =>
        Advance(view.ReadRange(id, position, buffer, offset, count));

    public override long Seek(long offset, SeekOrigin origin) => Position = origin switch
    {
        SeekOrigin.Begin => offset,
        SeekOrigin.Current => position + offset,
        SeekOrigin.End => Length + offset,
        _ => throw new ArgumentOutOfRangeException(nameof(origin)),
    };

    public override void Flush()
    {
    }

    public override void SetLength(long value) => throw new NotSupportedException("The stream only reads.");

    public override void Write(byte[] buffer, int offset, int count) => throw new NotSupportedException("The stream only reads.");

    private int Advance(int count)
    {
        position += count;
        return count;
    }
}
