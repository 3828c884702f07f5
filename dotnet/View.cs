namespace Strake;

/// <summary>
/// A read-only transaction. All its reads see one committed state, and no writer waits for it. It is for one thread
/// at a time.
/// </summary>
/// <remarks>
/// Any call that reads can throw <see cref="ConflictException"/>, <see cref="UnavailableException"/> or
/// <see cref="SnapshotExpiredException"/>, which fail the transaction for good, or <see cref="CorruptException"/>,
/// after which it can read other objects.
/// </remarks>
public unsafe partial class View : IDisposable
{
    private protected readonly Handle handle;

    internal View(Handle handle) => this.handle = handle;

    /// <summary>Ends the transaction, and aborts it unless it has committed. An update whose callback calls this saves nothing.</summary>
    public void Dispose() => handle.Close();

    /// <summary>An object's bytes, with no copy.</summary>
    /// <exception cref="NotFoundException">The object does not exist.</exception>
    public Bytes Read(ObjectId id)
    {
        strake_bytes bytes;
        long stamp = handle.Stamp;
        handle.Check(strake_read(handle.Raw, id, &bytes));
        return Bytes.Lent(bytes, handle, stamp);
    }

    /// <summary>As <see cref="Read"/>, but false if the object does not exist.</summary>
    public bool TryRead(ObjectId id, out Bytes bytes)
    {
        strake_bytes found;
        long stamp = handle.Stamp;
        handle.Check(strake_find(handle.Raw, id, &found));
        bytes = Bytes.Lent(found, handle, stamp);
        return found.data != null;
    }

    /// <summary>Whether the object exists. It fetches none of a large object's bytes.</summary>
    public bool Contains(ObjectId id)
    {
        int exists;
        handle.Check(strake_contains(handle.Raw, id, &exists));
        return exists != 0;
    }

    /// <summary>The object's size. It fetches none of a large object's bytes.</summary>
    /// <exception cref="NotFoundException">The object does not exist.</exception>
    public long Size(ObjectId id)
    {
        ulong size;
        handle.Check(strake_size(handle.Raw, id, &size));
        return (long)size;
    }

    /// <summary>Copies the object's bytes from an offset on, and fetches no others.</summary>
    /// <returns>How many there were, up to the room given.</returns>
    /// <exception cref="NotFoundException">The object does not exist.</exception>
    public int ReadRange(ObjectId id, long offset, byte[] buffer, int index, int count) =>
        ReadInto(id, offset, new ArraySegment<byte>(buffer, index, count));

    /// <summary>A seekable stream that reads any object in bounded memory, until the transaction ends.</summary>
    /// <exception cref="NotFoundException">The object does not exist.</exception>
    public Stream OpenRead(ObjectId id)
    {
        Size(id);
        return new ObjectStream(this, id);
    }

    /// <summary>Fetches whichever of the objects are not cached, in one round trip. It ignores unknown ids.</summary>
    /// <param name="follow">If given, it also fetches what they refer to.</param>
    public void Prefetch(IEnumerable<ObjectId> ids, Follow? follow = null)
    {
        ObjectId[] all = Arguments.ToArray(ids, nameof(ids));
        var given = new strake_follow { size = (nuint)sizeof(strake_follow) };
        if (follow?.Depth is { } depth) given.depth = Arguments.NotNegative(depth, nameof(follow.Depth));
        if (follow?.Bytes is { } bytes) given.bytes = (nuint)Arguments.Positive(bytes, nameof(follow.Bytes));
        fixed (ObjectId* first = all)
        {
            handle.Check(follow == null || follow.Depth == 0
                ? strake_prefetch(handle.Raw, first, (nuint)all.Length)
                : strake_prefetch_following(handle.Raw, first, (nuint)all.Length, &given));
        }
    }

    /// <summary>
    /// Lets go of all the <see cref="Bytes"/> read so far, so that a long transaction needs bounded memory. It still
    /// sees the same state, and its scans carry on.
    /// </summary>
    public void Release() => handle.Free(static txn => strake_release(txn));

    /// <summary>
    /// A <see cref="ViewOptions.Token"/> with which any thread or process can view this same state, for as long as this
    /// view is open. A <see cref="Transaction"/> cannot be shared.
    /// </summary>
    public string Share()
    {
        byte* token;
        handle.Check(strake_share(handle.Raw, &token));
        return Utf8.DecodeAndFree(token);
    }

    /// <summary>The file with this name, or null.</summary>
    public FileId? LookupFile(Bytes name)
    {
        FileId file;
        fixed (byte* data = name.Argument) handle.Check(strake_file(handle.Raw, name.At(data), &file));
        return file.OrNull();
    }

    /// <summary>The index with this name, or null.</summary>
    public IndexId? LookupIndex(Bytes name)
    {
        IndexId index;
        fixed (byte* data = name.Argument) handle.Check(strake_index(handle.Raw, name.At(data), &index));
        return index.OrNull();
    }

    /// <summary>The object that a name is bound to, or null.</summary>
    public ObjectId? Lookup(Bytes name)
    {
        ObjectId id;
        fixed (byte* data = name.Argument) handle.Check(strake_lookup(handle.Raw, name.At(data), &id));
        return id.OrNull();
    }

    /// <summary>The object that a key of an index is bound to, or null.</summary>
    /// <exception cref="NotFoundException">The index does not exist.</exception>
    public ObjectId? Lookup(IndexId index, Bytes key)
    {
        ObjectId id;
        fixed (byte* data = key.Argument) handle.Check(strake_index_lookup(handle.Raw, index, key.At(data), &id));
        return id.OrNull();
    }

    /// <summary>Looks each up in turn. One round trip serves about a thousand.</summary>
    public ObjectId?[] LookupMany(IEnumerable<string> names) => LookupAll(null, new(Arguments.ToArray(names, nameof(names))));

    /// <inheritdoc cref="LookupMany(IEnumerable{string})"/>
    public ObjectId?[] LookupMany(IEnumerable<byte[]> names) => LookupAll(null, new(Arguments.ToArray(names, nameof(names))));

    /// <inheritdoc cref="LookupMany(IEnumerable{string})"/>
    public ObjectId?[] LookupMany(IndexId index, IEnumerable<string> keys) =>
        LookupAll(index, new(Arguments.ToArray(keys, nameof(keys))));

    /// <inheritdoc cref="LookupMany(IEnumerable{string})"/>
    public ObjectId?[] LookupMany(IndexId index, IEnumerable<byte[]> keys) =>
        LookupAll(index, new(Arguments.ToArray(keys, nameof(keys))));

    // `room` refers to memory that the caller may write.
    internal int ReadInto(ObjectId id, long offset, Bytes room)
    {
        ulong from = Arguments.NotNegative(offset, nameof(offset));
        nuint copied;
        fixed (byte* data = room.Argument) handle.Check(strake_read_range(handle.Raw, id, from, data, (nuint)room.Length, &copied));
        return (int)copied;
    }

    private ObjectId?[] LookupAll(IndexId? index, KeyList list)
    {
        using (list)
        {
            var found = new ObjectId[list.Keys.Length];
            fixed (strake_bytes* keys = list.Keys)
            fixed (ObjectId* ids = found)
            {
                handle.Check(index is { } within
                    ? strake_index_lookup_many(handle.Raw, within, keys, (nuint)found.Length, ids)
                    : strake_lookup_many(handle.Raw, keys, (nuint)found.Length, ids));
            }
            return Array.ConvertAll(found, id => id.OrNull());
        }
    }
}
