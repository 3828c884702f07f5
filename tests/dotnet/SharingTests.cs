using System.Runtime.InteropServices;
using Microsoft.Win32.SafeHandles;

// Claims, check-outs and watches.
internal sealed class SharingTests : Fixture
{
    public void AClaimKeepsOthersOutUntilItIsReleased()
    {
        using Database other = Connect();
        using Claim claim = db.Claim(part, "Åsa's edit");
        True(claim.IsHeld());
        ClaimedException refused = Throws<ClaimedException>(() => other.Update(tx => tx.Write(part, "other")));
        True(refused.ObjectId == part && refused.Holder.Contains("Åsa's edit"));
        claim.Release();
        True(!claim.IsHeld());
        other.Update(tx => tx.Write(part, "other"));
    }

    public void AForgottenClaimEndsWhenItIsCollected()
    {
        // On a thread that ends, so that no stack still refers to the claim.
        var thread = new Thread(() => db.Claim(part));
        thread.Start();
        thread.Join();
        using Database other = Connect();
        Await(() =>
        {
            GC.Collect();
            GC.WaitForPendingFinalizers();
            try
            {
                other.Claim(part).Dispose();
                return true;
            }
            catch (ClaimedException)
            {
                return false;
            }
        });
    }

    public void ACheckOutOutlastsItsConnection()
    {
        ulong number;
        FileId second = db.Update(tx => tx.CreateFile(unique + "ö"));
        using (Database first = Connect("STRAKE_ANN_URL")) number = first.CheckOut([part], [second], "weekend");
        CheckOut listed = db.CheckOuts().Single(checkOut => checkOut.Number == number);
        Equal(("ann", "weekend", null), (listed.Account, listed.Label, listed.BrokenBy));
        Equal((part, (second, unique + "ö")), (listed.Objects.Single(), listed.Files.Single()));
        True((DateTimeOffset.UtcNow - listed.Since).Duration() < TimeSpan.FromHours(1));
        Throws<ClaimedException>(() => db.Update(tx => tx.Write(part, "other")));

        using Database ann = Connect("STRAKE_ANN_URL");
        ann.Update(tx =>
        {
            tx.RequireCheckOut(number);
            tx.Write(part, "ann's");
        });
        ann.CheckIn(number);
        Throws<NotFoundException>(() => ann.CheckIn(number));
        db.Update(tx => tx.Write(part, "other"));
    }

    public void ABrokenCheckOutFailsItsOwnersSave()
    {
        using Database ann = Connect("STRAKE_ANN_URL");
        ulong number = ann.CheckOut(file);
        Throws<DeniedException>(() => ann.BreakCheckOut(number));
        db.BreakCheckOut(number);
        Equal("admin", db.CheckOuts().Single(checkOut => checkOut.Number == number).BrokenBy);
        Throws<ClaimLostException>(() => ann.Update(tx => tx.Write(part, "ann's")));
        db.ForgetCheckOut(number);
        True(db.CheckOuts().All(checkOut => checkOut.Number != number));
    }

    public void AWatchNamesEachChangeAndItsAuthor()
    {
        using Watch watch = db.Watch(file, TimeSpan.Zero);
        True(watch.Next().IsEmpty);
        using Database ann = Connect("STRAKE_ANN_URL");
        var (added, first) = ann.UpdateNumbered(
            tx =>
            {
                tx.Write(part, "ann's");
                return tx.CreateNear(part, "new");
            },
            new UpdateOptions { Label = "flytta spant ö" });
        ulong? second = db.UpdateNumbered(tx => tx.Erase(part));
        var changes = new List<Change>();
        while (changes.Count < 3)
        {
            News news = watch.Next(HangTime);
            True(news.Changes.Count > 0);
            changes.AddRange(news.Changes);
        }
        IEnumerable<Change> anns = new[] { part, added }.OrderBy(id => id)
            .Select(id => new Change(first!.Value, id, "ann", "flytta spant ö", false));
        Same([.. anns, new Change(second!.Value, part, "admin", "", true)], changes);
    }

    // No thread is in the library meanwhile, so this needs the library's own to read the socket.
    public void AWatchSignalsAnEventLoop()
    {
        using Watch watch = db.Watch(part, TimeSpan.Zero);
        using Database other = Connect();
        for (int round = 0; round < 20; round++)
        {
            ulong? commit = other.UpdateNumbered(tx => tx.Write(part, $"round {round}"));
            News news;
            do True(AwaitSignal(watch.Descriptor));
            while ((news = watch.Next()).IsEmpty);
            Equal(commit, news.Changes.Single().Commit);
            Equal($"round {round}", TextOf(part));
        }
    }

    private static bool AwaitSignal(IntPtr descriptor)
    {
        if (Environment.OSVersion.Platform == PlatformID.Win32NT)
        {
            using var signal = new ManualResetEvent(false) { SafeWaitHandle = new SafeWaitHandle(descriptor, ownsHandle: false) };
            return signal.WaitOne(HangTime);
        }
        const int Readable = 1;
        int ready;
        do ready = poll([(int)descriptor, Readable], 1, (int)HangTime.TotalMilliseconds);
        while (ready < 0);
        return ready == 1;
    }

    [DllImport("libc.so.6")]
    private static extern int poll(int[] descriptorAndEvents, ulong count, int milliseconds);
}
