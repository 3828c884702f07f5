internal sealed class KeyTests : Fixture
{
    public void NamesAreBoundAndUnbound() => db.Update(tx =>
    {
        ObjectId other = tx.Create(file, "");
        tx.Bind(unique + "a", part);
        Throws<AlreadyExistsException>(() => tx.Bind(unique + "a", other));
        tx.Rebind(unique + "a", other);
        tx.BindMany(new Dictionary<string, ObjectId> { [unique + "b"] = part, [unique + "ç"] = other });
        tx.Unbind(unique + "b");
        Throws<NotFoundException>(() => tx.Unbind(unique + "b"));
        Same([other, null, other], tx.LookupMany([unique + "a", unique + "b", unique + "ç"]));
        Same([], tx.LookupMany(Array.Empty<string>()));
    });

    public void KeysAreAnyBytes() => db.Update(tx =>
    {
        IndexId index = tx.CreateIndex(unique);
        byte[][] keys = [[0], [0, 255], [255, 0, 1]];
        tx.BindMany(index, keys.Select(key => new KeyValuePair<byte[], ObjectId>(key, part)));
        ObjectId other = tx.Create(file, "");
        tx.Rebind(index, keys[1], other);
        tx.Unbind(index, keys[0]);
        Equal(null, tx.Lookup(index, keys[0]));
        Same([null, other, part], tx.LookupMany(index, keys));
        Same(keys[2], tx.Scan(index).Last().KeyBytes);
        Throws<LimitExceededException>(() => tx.Bind(index, new byte[1025], part));
    });

    public void RangesBoundAScan() => db.Update(tx =>
    {
        IndexId index = tx.CreateIndex(unique);
        foreach (string key in new[] { "a", "b1", "b2", "b3", "c" }) tx.Bind(index, key, part);
        string Keys(KeyRange? range, Order order = Order.Ascending) =>
            string.Join(" ", tx.Scan(index, range, order).Select(binding => binding.Key));
        Equal("c b3 b2 b1 a", Keys(null, Order.Descending));
        Equal("b1 b2 b3", Keys(KeyRange.Prefix("b")));
        Equal("b2 b3", Keys(KeyRange.Prefix("b").From("b2")));
        Equal("b2 b1", Keys(KeyRange.All.From("b").Before("b3"), Order.Descending));
        Equal("", Keys(KeyRange.All.Before("")));
    });

    public void ThousandsOfKeysComeBackInOrder()
    {
        var bindings = Enumerable.Range(0, 5000).ToDictionary(i => $"{i:D5}", i => new ObjectId((ulong)i + 1));
        IndexId index = db.Update(tx => tx.CreateIndex(unique));
        db.Update(tx => tx.BindMany(index, bindings));
        using Database other = Connect();
        Same(bindings.Select(pair => (pair.Key, pair.Value)),
             other.View(view => view.Scan(index).ToList()).Select(binding => (binding.Key, binding.Id)));
        Same(bindings.Values.Cast<ObjectId?>(), other.View(view => view.LookupMany(index, bindings.Keys)));
    }

    public void FilesAndIndexesAreListedAndDropped()
    {
        IndexId index = db.Update(tx => tx.CreateIndex(unique));
        db.Update(tx =>
        {
            Equal((file, index), (tx.LookupFile(unique), tx.LookupIndex(unique)));
            Equal(file, tx.Files(KeyRange.Prefix(unique)).Single().Id);
            Equal(index, tx.Indexes(KeyRange.Prefix(unique)).Single().Id);
            tx.DropFile(unique);
            tx.DropIndex(unique);
        });
        True(db.View(view => view.LookupFile(unique) == null && view.LookupIndex(unique) == null));
        Throws<NotFoundException>(() => db.View(view => view.Scan(file).Count()));
    }

    public void AFileIsScannedInOrderOfId()
    {
        var texts = db.Update(tx => Enumerable.Range(0, 3000).ToDictionary(i => tx.Create(file, $"part {i}"), i => $"part {i}"));
        texts[part] = "steel";
        var sorted = texts.Select(pair => (Id: pair.Key, pair.Value)).OrderBy(pair => pair.Id).ToList();
        db.View(view =>
        {
            IEnumerable<Entry> scan = view.Scan(file);
            Same(sorted, scan.Select(entry => (entry.Id, entry.Bytes.ToString())));
            Equal(3001, scan.Count());
            Equal(sorted[1000].Id, view.Scan(file, sorted[999].Id).First().Id);
        });
    }

    public void WhatAScanLentDoesNotOutlastIt()
    {
        db.Update(tx => tx.Create(file, "second"));
        db.View(view => Throws<ObjectDisposedException>(() => view.Scan(file).ToList()[0].Bytes.ToArray()));
        Throws<ObjectDisposedException>(() => _ = db.View(view => view.Scan(file)).Count());
        using IEnumerator<Entry> begun = db.View(view =>
        {
            IEnumerator<Entry> scan = view.Scan(file).GetEnumerator();
            True(scan.MoveNext());
            return scan;
        });
        Throws<ObjectDisposedException>(() => begun.Current.Bytes.ToArray());
        Throws<ObjectDisposedException>(() => begun.MoveNext());
    }
}
