namespace Strake;

/// <summary>An update. It reads its own changes, and nobody else sees them until it commits.</summary>
/// <remarks>
/// Bytes that are passed in are copied, and those read earlier are not changed by a write. Writing can throw
/// <see cref="ClaimedException"/>, <see cref="DeniedException"/> or <see cref="StorageFullException"/>, which fail the
/// transaction. After <see cref="NotFoundException"/>, <see cref="AlreadyExistsException"/> or
/// <see cref="LimitExceededException"/> it carries on as if the call had not been made.
/// </remarks>
public sealed unsafe partial class Transaction : View
{
    internal Transaction(Handle handle) : base(handle)
    {
    }

    /// <summary>Names it to <see cref="Database.Outcome"/>.</summary>
    public TransactionId Id
    {
        get
        {
            strake_txn_id id;
            handle.Check(strake_get_txn_id(handle.Raw, &id));
            return new(Utf8.Decode(id.text));
        }
    }

    /// <summary>As <see cref="View.Read"/>, but first waits its turn to write the object, which avoids a conflict.</summary>
    public Bytes ReadForUpdate(ObjectId id)
    {
        strake_bytes bytes;
        long stamp = handle.Stamp;
        handle.Check(strake_read_for_update(handle.Raw, id, &bytes));
        return Bytes.Lent(bytes, handle, stamp);
    }

    /// <summary>Creates an object. Those that are created one after another share pages.</summary>
    /// <exception cref="NotFoundException">The file does not exist.</exception>
    public ObjectId Create(FileId file, Bytes bytes)
    {
        ObjectId id;
        fixed (byte* data = bytes.Argument) handle.Check(strake_create(handle.Raw, file, bytes.At(data), &id));
        return id;
    }

    /// <summary>Creates an object in the same file as another, and on its page if there is room.</summary>
    /// <exception cref="NotFoundException">The neighbour does not exist.</exception>
    public ObjectId CreateNear(ObjectId neighbour, Bytes bytes)
    {
        ObjectId id;
        fixed (byte* data = bytes.Argument) handle.Check(strake_create_near(handle.Raw, neighbour, bytes.At(data), &id));
        return id;
    }

    /// <summary>
    /// An id for an object of about this size that does not exist yet, so that others can refer to it. It is good for any
    /// later transaction too.
    /// </summary>
    public ObjectId Reserve(FileId file, long size)
    {
        ObjectId id;
        handle.Check(strake_reserve(handle.Raw, file, (nuint)Arguments.NotNegative(size, nameof(size)), &id));
        return id;
    }

    /// <summary>Creates an object under a reserved id, or revives an erased one under its old id.</summary>
    /// <exception cref="AlreadyExistsException">The object exists.</exception>
    public void CreateAt(ObjectId id, Bytes bytes)
    {
        fixed (byte* data = bytes.Argument) handle.Check(strake_create_at(handle.Raw, id, bytes.At(data)));
    }

    /// <summary>Replaces an object's bytes. Its size may change.</summary>
    /// <exception cref="NotFoundException">The object does not exist.</exception>
    public void Write(ObjectId id, Bytes bytes)
    {
        fixed (byte* data = bytes.Argument) handle.Check(strake_write(handle.Raw, id, bytes.At(data)));
    }

    /// <summary>Overwrites part of an object, and extends it if need be, without reading the rest.</summary>
    /// <exception cref="NotFoundException">The object does not exist.</exception>
    /// <exception cref="MisuseException">The offset is past the end.</exception>
    public void Patch(ObjectId id, long offset, Bytes bytes)
    {
        ulong at = Arguments.NotNegative(offset, nameof(offset));
        fixed (byte* data = bytes.Argument) handle.Check(strake_patch(handle.Raw, id, at, bytes.At(data)));
    }

    /// <summary>
    /// Adds to the <see cref="long"/> at an offset, without reading it. The sum wraps. Adders neither wait for each other
    /// nor conflict.
    /// </summary>
    /// <exception cref="NotFoundException">The object does not exist.</exception>
    /// <exception cref="MisuseException">The number runs past the end.</exception>
    public void Add(ObjectId id, long offset, long amount) =>
        handle.Check(strake_add(handle.Raw, id, Arguments.NotNegative(offset, nameof(offset)), amount));

    /// <summary>Erases an object. Names and keys that are bound to it stay bound.</summary>
    /// <exception cref="NotFoundException">The object does not exist.</exception>
    public void Erase(ObjectId id) => handle.Check(strake_erase(handle.Raw, id));

    /// <summary>Creates an empty file.</summary>
    /// <exception cref="AlreadyExistsException">A file has that name.</exception>
    public FileId CreateFile(Bytes name)
    {
        FileId file;
        fixed (byte* data = name.Argument) handle.Check(strake_create_file(handle.Raw, name.At(data), &file));
        return file;
    }

    /// <summary>Erases a file and all its objects.</summary>
    /// <exception cref="NotFoundException">No file has that name.</exception>
    public void DropFile(Bytes name)
    {
        fixed (byte* data = name.Argument) handle.Check(strake_drop_file(handle.Raw, name.At(data)));
    }

    /// <summary>Creates an empty index.</summary>
    /// <exception cref="AlreadyExistsException">An index has that name.</exception>
    public IndexId CreateIndex(Bytes name)
    {
        IndexId index;
        fixed (byte* data = name.Argument) handle.Check(strake_create_index(handle.Raw, name.At(data), &index));
        return index;
    }

    /// <summary>Erases an index, but not the objects in it.</summary>
    /// <exception cref="NotFoundException">No index has that name.</exception>
    public void DropIndex(Bytes name)
    {
        fixed (byte* data = name.Argument) handle.Check(strake_drop_index(handle.Raw, name.At(data)));
    }

    /// <summary>Binds a name, or a key of an index, to an object.</summary>
    /// <exception cref="AlreadyExistsException">It is bound already.</exception>
    public void Bind(Bytes name, ObjectId id)
    {
        fixed (byte* data = name.Argument) handle.Check(strake_bind(handle.Raw, name.At(data), id));
    }

    /// <inheritdoc cref="Bind(Bytes, ObjectId)"/>
    public void Bind(IndexId index, Bytes key, ObjectId id)
    {
        fixed (byte* data = key.Argument) handle.Check(strake_index_bind(handle.Raw, index, key.At(data), id));
    }

    /// <summary>Binds a name or key, whether or not it is bound.</summary>
    public void Rebind(Bytes name, ObjectId id)
    {
        fixed (byte* data = name.Argument) handle.Check(strake_rebind(handle.Raw, name.At(data), id));
    }

    /// <inheritdoc cref="Rebind(Bytes, ObjectId)"/>
    public void Rebind(IndexId index, Bytes key, ObjectId id)
    {
        fixed (byte* data = key.Argument) handle.Check(strake_index_rebind(handle.Raw, index, key.At(data), id));
    }

    /// <summary>Removes a name or key.</summary>
    /// <exception cref="NotFoundException">It is not bound.</exception>
    public void Unbind(Bytes name)
    {
        fixed (byte* data = name.Argument) handle.Check(strake_unbind(handle.Raw, name.At(data)));
    }

    /// <inheritdoc cref="Unbind(Bytes)"/>
    public void Unbind(IndexId index, Bytes key)
    {
        fixed (byte* data = key.Argument) handle.Check(strake_index_unbind(handle.Raw, index, key.At(data)));
    }

    /// <summary>Binds them all, or throws and binds none. One round trip serves about a thousand.</summary>
    /// <exception cref="AlreadyExistsException">One is bound already.</exception>
    public void BindMany(IEnumerable<KeyValuePair<string, ObjectId>> bindings) => BindAll(null, bindings, keys => new(keys));

    /// <inheritdoc cref="BindMany(IEnumerable{KeyValuePair{string, ObjectId}})"/>
    public void BindMany(IEnumerable<KeyValuePair<byte[], ObjectId>> bindings) => BindAll(null, bindings, keys => new(keys));

    /// <inheritdoc cref="BindMany(IEnumerable{KeyValuePair{string, ObjectId}})"/>
    public void BindMany(IndexId index, IEnumerable<KeyValuePair<string, ObjectId>> bindings) =>
        BindAll(index, bindings, keys => new(keys));

    /// <inheritdoc cref="BindMany(IEnumerable{KeyValuePair{string, ObjectId}})"/>
    public void BindMany(IndexId index, IEnumerable<KeyValuePair<byte[], ObjectId>> bindings) =>
        BindAll(index, bindings, keys => new(keys));

    /// <summary>Marks a point to go back to. From the first on, the transaction keeps every version that it writes.</summary>
    public Savepoint Savepoint()
    {
        ulong savepoint;
        handle.Check(strake_savepoint(handle.Raw, &savepoint));
        return new(savepoint);
    }

    /// <summary>Undoes the changes, and the savepoints, made since this one, which stays. Locks are kept.</summary>
    public void RollBack(Savepoint savepoint) => handle.Check(strake_roll_back(handle.Raw, savepoint.Number));

    /// <summary>
    /// For a transaction from <see cref="Database.Begin"/>. It returns once the changes are durable. If it throws, the
    /// transaction has aborted, unless the exception is <see cref="OutcomeUnknownException"/>.
    /// </summary>
    /// <returns>The commit's number. Later commits have higher ones.</returns>
    public ulong Commit(CancellationToken cancellationToken = default)
    {
        using var scope = new CancellationScope(cancellationToken);
        ulong* commit = stackalloc ulong[1];
        handle.Free(txn => strake_commit(txn, commit));
        return *commit;
    }

    /// <summary>Discards the changes and ends the transaction.</summary>
    public void Abort() => handle.Free(static txn => strake_abort(txn));

    private void BindAll<TKey>(IndexId? index, IEnumerable<KeyValuePair<TKey, ObjectId>> bindings, Func<TKey[], KeyList> pin)
    {
        KeyValuePair<TKey, ObjectId>[] all = Arguments.ToArray(bindings, nameof(bindings));
        using KeyList list = pin(Array.ConvertAll(all, binding => binding.Key));
        fixed (strake_bytes* keys = list.Keys)
        fixed (ObjectId* ids = Array.ConvertAll(all, binding => binding.Value))
        {
            handle.Check(index is { } within
                ? strake_index_bind_many(handle.Raw, within, keys, (nuint)all.Length, ids)
                : strake_bind_many(handle.Raw, keys, (nuint)all.Length, ids));
        }
    }
}
