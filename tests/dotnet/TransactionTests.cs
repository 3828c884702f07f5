using System.Runtime.CompilerServices;

internal sealed class TransactionTests : Fixture
{
    public void AnExceptionAbortsAndPassesThrough()
    {
        var own = new FormatException("own");
        void Edit(Transaction tx)
        {
            tx.Write(part, "lost");
            throw own;
        }
        True(ReferenceEquals(own, Throws<FormatException>(() => db.Update(Edit))));
        True(own.StackTrace!.Contains(nameof(Edit)));
        Equal("steel", TextOf(part));
    }

    public void AnUpdateThatLosesIsRerunWhateverItThrew()
    {
        using Database rival = Connect();
        int runs = 0;
        db.Update(tx =>
        {
            string before = tx.Read(part).ToString();
            if (++runs == 1) rival.Update(other => other.Write(part, "rival"));
            try
            {
                tx.ReadForUpdate(part);
                tx.Write(part, before + " and own");
            }
            catch (ConflictException conflict)
            {
                throw new InvalidOperationException("wrapped", conflict);
            }
        });
        True(runs > 1);
        Equal(runs - 1, Waits.Last.Reruns);
        Equal("rival and own", TextOf(part));
    }

    public void ASingleAttemptThatLosesSaysSo()
    {
        using Database rival = Connect();
        using Transaction tx = db.Begin();
        tx.Read(part);
        rival.Update(other => other.Write(part, "rival"));
        ConflictException conflict = Throws<ConflictException>(() =>
        {
            tx.Write(part, "own");
            tx.Commit();
        });
        Equal((true, part), (conflict.IsRetryable, conflict.ObjectId));
        Equal("rival", TextOf(part));
    }

    public void ASingleAttemptCommitsOnlyIfTold()
    {
        using (Transaction dropped = db.Begin()) dropped.Write(part, "dropped");
        Equal("steel", TextOf(part));
        using Transaction tx = db.Begin();
        tx.Write(part, "kept");
        ulong commit = tx.Commit();
        Equal(new Verdict(true, commit), db.Outcome(tx.Id));
        Equal("kept", TextOf(part));
    }

    public void AnIdTellsHowAnUpdateEnded()
    {
        TransactionId id = db.NewTransactionId();
        var (result, commit) = db.UpdateNumbered(tx => tx.Create(file, "new"), new UpdateOptions { Id = id });
        using Database other = Connect();
        Equal(new Verdict(true, commit), other.Outcome(new TransactionId(id.ToString())));
        True(db.UpdateNumbered(tx => tx.Erase(result)) > commit);
        Equal(new Verdict(false, null), other.Outcome(db.NewTransactionId()));
    }

    public void CallbacksNest()
    {
        using Database other = Connect();
        int runs = 0;
        db.Update(tx =>
        {
            string before = tx.Read(part).ToString();
            if (++runs == 1) other.Update(inner => inner.Write(part, "inner"));
            Throws<NotFoundException>(() => other.Update(inner => inner.DropIndex(unique)));
            tx.Write(part, before + other.View(inner => inner.Size(part)));
        });
        Equal("inner5", TextOf(part));
    }

    public void WhatHasEndedThrows()
    {
        Transaction escaped = db.Update(tx => tx);
        Throws<ObjectDisposedException>(() => escaped.Write(part, "late"));
        Throws<MisuseException>(() => db.Update(tx => tx.Commit()));
        db.Dispose();
        Throws<ObjectDisposedException>(() => TextOf(part));
    }

    public void AViewSharesItsState()
    {
        using View first = db.BeginView();
        first.Read(part);
        var options = new ViewOptions { Token = first.Share() };
        using Database other = Connect();
        other.Update(tx => tx.Write(part, "newer"));
        Equal("steel", other.View(view => view.Read(part).ToString(), options));
        using View second = other.BeginView(options);
        Equal("steel", second.Read(part).ToString());
    }

    public void ThreadsShareAConnection()
    {
        ObjectId count = db.Update(tx => tx.Create(file, Bytes.Of(0L)));
        Finish(Task.WhenAll(Enumerable.Range(0, 4).Select(_ => Start(() =>
        {
            for (int i = 0; i < 25; i++) db.Update(tx => tx.Write(count, Bytes.Of(tx.Read(count).Read<long>() + 1)));
        }))));
        Equal(100, db.View(view => view.Read(count).Read<long>()));
    }

    public void AViewKeepsItsDatabaseFromTheCollector()
    {
        using View view = ViewOfAnUnreferencedDatabase();
        GC.Collect();
        GC.WaitForPendingFinalizers();
        Equal("steel", view.Read(part).ToString());
    }

    public void BadConnectionsSayWhy()
    {
        Throws<MisuseException>(() => Database.Connect("not a URL"));
        Throws<DeniedException>(() => Connect("STRAKE_REVOKED_URL"));
        Throws<ArgumentOutOfRangeException>(() => Database.Connect(Url(), new DatabaseOptions { CacheBytes = -1 }));
        var brief = new DatabaseOptions { Timeout = TimeSpan.FromMilliseconds(300) };
        True(Throws<UnavailableException>(() => Database.Connect(Url("STRAKE_STOPPED_URL"), brief)).IsRetryable);
        using Database guest = Connect("STRAKE_GUEST_URL");
        True(!Throws<DeniedException>(() => guest.Update(tx => tx.Write(part, "guest"))).IsRetryable);
    }

    public void DeniedNamesTheFile()
    {
        using Database limited = Connect("STRAKE_LIMITED_URL");
        Equal(file, limited.View(view => view.LookupFile(unique)));
        string words = $"may not read the file \"{unique}\"";
        True(Throws<DeniedException>(() => limited.View(view => view.Read(part).ToString())).Message.Contains(words));
    }

    public void AHostIsFoundByName()
    {
        using var named = Database.Connect(Url().Replace("127.0.0.1", "localhost"), new DatabaseOptions { Timeout = HangTime });
        Equal("steel", named.View(view => view.Read(part).ToString()));
    }

    public void AConnectionThatPrefersAStandbyOnlyHasViews()
    {
        using var reader = Database.Connect(Url(), new DatabaseOptions { Timeout = HangTime, PreferStandby = true });
        Equal("steel", reader.View(view => view.Read(part).ToString()));
        Throws<MisuseException>(() => reader.Update(tx => tx.Write(part, "oak")));
    }

    public void AConnectionReportsOnItself()
    {
        using Database labelled = Connect(label: unique + "å");
        labelled.Update(tx => tx.Write(part, "saved"));
        True(Waits.Last.Committing > TimeSpan.Zero);
        True(labelled.StatusJson().Contains(unique + @"\u00e5"));
        True(labelled.Counters is { Sessions: > 0, RoundTrips: > 0, BytesReceived: > 0, Restores: 0 });
        Equal(typeof(Database).Assembly.GetName().Version!.ToString(3), Database.LibraryVersion);
    }

    [MethodImpl(MethodImplOptions.NoInlining)]
    private static View ViewOfAnUnreferencedDatabase() => Connect().BeginView();
}
