using System.Runtime.CompilerServices;

// No thread reads what the library has freed. The object is so large that its memory goes back to the system.
internal sealed class LifetimeTests : Fixture
{
    private static readonly byte[] Mesh = Noise(40 << 20);

    public void AForgottenViewIsNotCollectedWhileACallReadsItsBytes()
    {
        db.Update(tx => tx.Write(part, Mesh));
        using var done = new CancellationTokenSource();
        Task collector = Start(() =>
        {
            while (!done.Token.WaitHandle.WaitOne(1)) GC.Collect();
        });
        try
        {
            for (int i = 0; i < 3; i++)
            {
                using Transaction tx = db.Begin();
                ObjectId[] copies = [tx.Create(file, ""), tx.Create(file, "")];
                CopyFromForgottenViews(db, tx, part, copies);
                True(copies.All(copy => tx.Read(copy).ToArray().SequenceEqual(Mesh)));
            }
        }
        finally
        {
            done.Cancel();
            Finish(collector);
        }
    }

    public void DisposingAViewBesideItsReaderGivesAllTheBytesOrNone()
    {
        db.Update(tx => tx.Write(part, Mesh));
        for (int i = 0; i < 3; i++)
        {
            View view = db.BeginView();
            using var reading = new ManualResetEventSlim();
            var copies = new List<byte[]>();
            Task reader = Start(() => Throws<ObjectDisposedException>(() =>
            {
                Bytes bytes = view.Read(part);
                for (copies.Add(bytes.ToArray()), reading.Set(); ;) copies[0] = bytes.ToArray();
            }));
            True(reading.Wait(HangTime));
            view.Dispose();
            Finish(reader);
            True(copies[0].SequenceEqual(Mesh));
        }
    }

    // Code that is not optimized keeps its temporaries alive.
    [MethodImpl(MethodImplOptions.NoInlining | (MethodImplOptions)512 /* AggressiveOptimization */)]
    private static void CopyFromForgottenViews(Database db, Transaction tx, ObjectId from, ObjectId[] copies)
    {
        foreach (ObjectId copy in copies) tx.Write(copy, db.BeginView().Read(from));
    }
}
