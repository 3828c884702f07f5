namespace Strake;

/// <summary>
/// The bytes of a large object on their way to the server, as a stream to write to. Nobody sees them until a
/// transaction that was given the upload commits. That commit is small, and the transaction can be rerun.
/// </summary>
/// <remarks>It is good for one commit, and for one thread at a time. Disposing it earlier discards it.</remarks>
public sealed unsafe partial class Upload : Stream
{
    internal Upload(Handle handle) => Handle = handle;

    /// <inheritdoc/>
    public override bool CanRead => false;

    /// <inheritdoc/>
    public override bool CanSeek => false;

    /// <inheritdoc/>
    public override bool CanWrite => Handle.IsOpen;

    /// <summary>The bytes written so far.</summary>
    public override long Length
    {
        get
        {
            ulong size;
            Handle.Check(strake_upload_size(Handle.Raw, &size));
            return (long)size;
        }
    }

    /// <summary>The same as <see cref="Length"/>. It cannot be set.</summary>
    public override long Position
    {
        get => Length;
        set => throw OnlyAppends();
    }

    internal Handle Handle { get; }

    /// <summary>Adds bytes at the end. They are sent a few megabytes at a time.</summary>
    /// <exception cref="LimitExceededException">The object would be over 4 GiB. Nothing was added.</exception>
    /// <exception cref="UnavailableException">The upload has failed. Begin another.</exception>
    public void Append(Bytes bytes, CancellationToken cancellationToken = default)
    {
        using var scope = new CancellationScope(cancellationToken);
        fixed (byte* data = bytes.Argument) Handle.Check(strake_upload_append(Handle.Raw, bytes.At(data)));
    }

    /// <inheritdoc cref="Append"/>
    public override void Write(byte[] buffer, int offset, int count) => Append(new ArraySegment<byte>(buffer, offset, count));

    /// <summary>Does nothing: the transaction that takes the upload sends the rest.</summary>
    public override void Flush()
    {
    }

    /// <summary>Not supported.</summary>
    public override int Read(byte[] buffer, int offset, int count) => throw OnlyAppends();

    /// <summary>Not supported.</summary>
    public override long Seek(long offset, SeekOrigin origin) => throw OnlyAppends();

    /// <summary>Not supported.</summary>
    public override void SetLength(long value) => throw OnlyAppends();

    /// <inheritdoc/>
    protected override void Dispose(bool disposing)
    {
        if (disposing) Handle.Close();
        base.Dispose(disposing);
    }

    private static NotSupportedException OnlyAppends() => new("An upload can only be appended to.");
}

public sealed unsafe partial class Database
{
    /// <summary>Begins a large object, of up to 4 GiB. Up to 96 MiB can also be written in one call, with no upload.</summary>
    public Upload BeginUpload()
    {
        nint upload;
        handle.Check(strake_begin_upload(handle.Raw, &upload));
        return new Upload(Handle.Own(nameof(Upload), upload, handle));
    }
}

public sealed unsafe partial class Transaction
{
    /// <summary>Creates an object from an upload.</summary>
    /// <exception cref="NotFoundException">The file does not exist, or the upload has been discarded.</exception>
    public ObjectId Create(FileId file, Upload upload)
    {
        Handle given = Arguments.NotNull(upload, nameof(upload)).Handle;
        ObjectId id;
        handle.Check(strake_create_uploaded(handle.Raw, file, given.Raw, &id));
        GC.KeepAlive(given);
        return id;
    }

    /// <summary>Replaces an object's bytes with an upload's.</summary>
    /// <exception cref="NotFoundException">The object does not exist, or the upload has been discarded.</exception>
    public void Write(ObjectId id, Upload upload)
    {
        Handle given = Arguments.NotNull(upload, nameof(upload)).Handle;
        handle.Check(strake_write_uploaded(handle.Raw, id, given.Raw));
        GC.KeepAlive(given);
    }
}
