internal sealed class RevisionTests : Fixture
{
    public void ARevisionKeepsItsStateUntilItIsDropped()
    {
        Revision frozen = db.CreateRevision(unique + "ö");
        Throws<AlreadyExistsException>(() => db.CreateRevision(frozen.Name));
        ulong? later = db.UpdateNumbered(tx => tx.Write(part, "newer"));
        var byName = new ViewOptions { Revision = new Revision(frozen.Name) };
        Equal("steel", db.View(view => view.Read(part).ToString(), byName));
        RevisionInfo listed = db.Revisions().Single(info => info.Revision == frozen);
        True(listed.Commit < later && listed.Account == "admin");
        True((DateTimeOffset.UtcNow - listed.Created).Duration() < TimeSpan.FromHours(1));
        db.DropRevision(frozen);
        Throws<NotFoundException>(() => db.BeginView(byName));
    }

    public void ARevisionCanExpire()
    {
        db.DropRevision(db.CreateRevision(unique, TimeSpan.FromHours(1)));
        Revision brief = db.CreateRevision(unique, TimeSpan.FromMilliseconds(1));
        while (db.Revisions().Any(info => info.Revision == brief)) Thread.Sleep(10);
    }

    public void DifferencesAreListedAndReverted()
    {
        var (index, doomed) = db.Update(tx => (tx.CreateIndex(unique), tx.Create(file, "doomed")));
        db.Update(tx => tx.Bind(index, "key", doomed));
        Revision frozen = db.CreateRevision(unique);
        ObjectId added = db.Update(tx =>
        {
            tx.Write(part, "newer");
            tx.Erase(doomed);
            tx.Rebind(index, "key", part);
            tx.Bind(unique, part);
            return tx.Create(file, "added");
        });
        Difference[] expected =
            [new(part, file, DifferenceKind.Changed), new(doomed, file, DifferenceKind.Erased), new(added, file, DifferenceKind.Created)];
        db.View(view =>
        {
            Same(expected.OrderBy(difference => difference.Id), view.Changes(frozen, file));
            Same(view.Changes(frozen, file), view.Changes(frozen).Where(difference => difference.File == file));
            KeyDifference key = view.ChangedKeys(frozen, index).Single();
            Equal(("key", doomed, part, DifferenceKind.Changed), (key.Key, key.Before, key.After, key.Kind));
            KeyDifference name = view.ChangedNames(frozen).Single(difference => difference.Key == unique);
            Equal((null, part, DifferenceKind.Created), (name.Before, name.After, name.Kind));
        });
        ObjectId last = expected.Max(difference => difference.Id);
        Equal(new Reverted(0, 0, 0, null), db.Update(tx => tx.Revert(unique, frozen, partAfter: last)));
        Equal(new Reverted(1, 1, 1, null), db.Update(tx => tx.Revert(unique, frozen)));
        Equal(("steel", "doomed"), (TextOf(part), TextOf(doomed)));
        db.DropRevision(frozen);
    }
}
