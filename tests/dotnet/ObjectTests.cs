internal sealed class ObjectTests : Fixture
{
    private record struct Plate(long Grams, double Thickness);

    public void TextIsUtf8()
    {
        const string Text = "däck 甲板 🚢\0end";
        db.Update(tx =>
        {
            tx.Write(part, Text);
            tx.Bind(unique + Text, part);
        });
        using Database other = Connect();
        Same(System.Text.Encoding.UTF8.GetBytes(Text), other.View(view => view.Read(part).ToArray()));
        Equal(Text, other.View(view => view.Read(view.Lookup(unique + Text)!.Value).ToString()));
        Equal(unique + Text, other.View(view => view.Names(KeyRange.Prefix(unique)).Single().Key));
    }

    public void TextThatCannotBeKeptIsRefused()
    {
        Throws<System.Text.EncoderFallbackException>(() => db.Update(tx => tx.Write(part, "\ud83d")));
        Throws<ArgumentNullException>(() => db.Update(tx => tx.Write(part, (string)null!)));
        Throws<ArgumentException>(() => db.Claim(part, "cut\0short"));
        Equal("steel", TextOf(part));
    }

    public void StructsSegmentsAndNothing() => db.Update(tx =>
    {
        Equal(new Plate(900, 1.5), tx.Read(tx.Create(file, Bytes.Of(new Plate(900, 1.5)))).Read<Plate>());
        Same<byte>([2, 3], tx.Read(tx.CreateNear(part, new ArraySegment<byte>([1, 2, 3, 4], 1, 2))).ToArray());
        True(tx.TryRead(tx.Create(file, ""), out Bytes empty));
        Equal((0, "", 0), (empty.Length, empty.ToString(), empty.ToArray().Length));
        Equal(("tee", (byte)'l'), (tx.Read(part).Slice(1, 3).ToString(), tx.Read(part)[4]));
        Throws<ArgumentOutOfRangeException>(() => tx.Read(part).Read<long>());
        Throws<ArgumentOutOfRangeException>(() => _ = tx.Read(part)[-1]);
        Throws<ArgumentOutOfRangeException>(() => tx.Read(part).Slice(3, 3));
    });

    public void PatchAddAndErase()
    {
        ObjectId total = db.Update(tx => tx.Create(file, Bytes.Of(new Plate(10, 2))));
        db.Update(tx =>
        {
            tx.Add(total, 0, -25);
            Equal("steel", tx.ReadForUpdate(part).ToString());
            tx.Patch(part, 4, "ring");
        });
        Equal(("steering", 8L), (TextOf(part), db.View(view => view.Size(part))));
        Equal(new Plate(-15, 2), db.View(view => view.Read(total).Read<Plate>()));
        db.Update(tx => tx.Erase(part));
        db.View(view =>
        {
            True(!view.Contains(part) && view.Contains(total) && !view.TryRead(part, out _));
            Equal(part, Throws<NotFoundException>(() => view.Read(part)).ObjectId);
        });
    }

    public void AReservedIdServesALaterTransaction()
    {
        ObjectId id = db.Update(tx => tx.Reserve(file, 100));
        db.Update(tx => tx.CreateAt(id, "late"));
        Equal("late", TextOf(id));
        Throws<AlreadyExistsException>(() => db.Update(tx => tx.CreateAt(id, "again")));
    }

    public void RollingBackKeepsEarlierChanges()
    {
        db.Update(tx =>
        {
            tx.Write(part, "kept");
            Savepoint point = tx.Savepoint();
            tx.Write(part, "undone");
            tx.RollBack(point);
        });
        Equal("kept", TextOf(part));
    }

    public void BytesThatHaveGoneThrow()
    {
        Throws<ObjectDisposedException>(() => db.View(view =>
        {
            Bytes bytes = view.Read(part).Slice(1, 2);
            view.Release();
            Equal("steel", view.Read(part).ToString());
            bytes.ToArray();
        }));
        foreach (Action<Transaction> end in new Action<Transaction>[] { tx => tx.Dispose(), tx => tx.Commit(), tx => tx.Abort() })
        {
            using Transaction tx = db.Begin();
            Throws<ObjectDisposedException>(() =>
            {
                Bytes bytes = tx.Read(part);
                end(tx);
                bytes.ToString();
            });
        }
    }

    public void PrefetchingBringsWhatIsReferredTo()
    {
        var (root, leaf) = db.Update(tx =>
        {
            ObjectId far = tx.Create(tx.CreateFile(unique + "far"), "leaf");
            return (tx.Create(file, Bytes.Of(far)), far);
        });
        foreach (var (ids, follow) in new (ObjectId[], Follow?)[] { ([root, leaf], null), ([root], new Follow { Depth = 1 }) })
        {
            using Database cold = Connect();
            cold.View(view =>
            {
                view.Prefetch(ids, follow);
                long misses = cold.Counters.PageMisses;
                Equal("leaf", view.Read(view.Read(root).Read<ObjectId>()).ToString());
                Equal(misses, cold.Counters.PageMisses);
            });
        }
    }

    public void ALargeObjectIsStreamedBothWays()
    {
        byte[] drawing = Noise(20_000_003);
        using Upload upload = db.BeginUpload();
        new MemoryStream(drawing).CopyTo(upload);
        Equal(drawing.Length, upload.Length);
        ObjectId id = db.Update(tx => tx.Create(file, upload));

        using Database other = Connect();
        other.View(view =>
        {
            using Stream stream = view.OpenRead(id);
            var copy = new MemoryStream();
            stream.CopyTo(copy);
            Same(drawing, copy.ToArray());
            Equal(drawing.Length - 2, stream.Seek(-2, SeekOrigin.End));
            Equal(drawing[drawing.Length - 2], stream.ReadByte());
            var buffer = new byte[6];
            Equal(3, view.ReadRange(id, 20_000_000, buffer, 1, 5));
            Same<byte>([0, .. drawing.Skip(20_000_000), 0, 0], buffer);
        });
    }

    public void AnUploadReplacesAnObjectOnce()
    {
        using Upload upload = db.BeginUpload();
        upload.Append("two ");
        upload.Append("pieces");
        db.Update(tx => tx.Write(part, upload));
        Equal("two pieces", TextOf(part));
        Throws<MisuseException>(() => upload.Append("more"));
    }

    public void MegabytesGoInOneCall()
    {
        byte[] drawing = Noise(9_000_000);
        db.Update(tx => tx.Write(part, drawing));
        using Database other = Connect();
        Same(drawing, other.View(view => view.Read(part).ToArray()));
    }
}
