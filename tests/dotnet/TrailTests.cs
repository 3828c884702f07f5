internal sealed class TrailTests : Fixture
{
    public void CommitsAndHistoryNameTheAuthor()
    {
        string before = db.Position();
        using Database ann = Connect("STRAKE_ANN_URL", "Prüfung");
        IndexId index = ann.Update(tx =>
        {
            tx.Write(part, "bronze");
            return tx.CreateIndex(unique);
        });
        TrailEntry entry = db.Commits(before, [file]).Entries.Single();
        Equal(("ann", "Prüfung", true), (entry.Account, entry.Label, entry.ChangedCatalogue));
        Same([part], entry.Objects);
        Same([index], entry.Indexes);
        True((DateTimeOffset.UtcNow - entry.Time).Duration() < TimeSpan.FromHours(1));

        TrailPage newest = db.History(part, most: 1);
        Equal((entry.Position, true), (newest.Entries.Single().Position, newest.More));
        Equal("admin", db.History(part, newest.Next).Entries.Single().Account);
        Throws<HistoryDiscardedException>(() => db.Commits("0000000000000001-1"));
    }

    public void AWatchBeginsAtAPosition()
    {
        string before = db.Position();
        ulong? commit = db.UpdateNumbered(tx => tx.Write(part, "bronze"));
        using Watch watch = db.Watch(part, after: before);
        News news = watch.Next(HangTime);
        Equal(commit, news.Changes.Single().Commit);
        Equal(0, db.Commits(news.Position, [file]).Entries.Count);
    }
}
