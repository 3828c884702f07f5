using System.Diagnostics;

// Times the main calls, as speed.c does from C. It prints the best of several rounds, in nanoseconds.
internal static class Speed
{
    private const int Parts = 10_000, Rounds = 7;

    public static int Run()
    {
        using Database db = Fixture.Connect();
        string name = $"{Guid.NewGuid()}";
        byte[] small = new byte[64], large = Fixture.Noise(1 << 20), room = new byte[large.Length];
        string[] keys = [.. Enumerable.Range(0, Parts).Select(i => $"part {i:D5}")];
        var (file, index, spare) = db.Update(tx => (tx.CreateFile(name), tx.CreateIndex(name), tx.CreateFile(name + "+")));
        ObjectId[] ids = db.Update(tx => keys.Select(_ => tx.Create(file, small)).ToArray());
        db.Update(tx => tx.BindMany(index, keys.Select((key, i) => new KeyValuePair<string, ObjectId>(key, ids[i]))));
        ObjectId drawing = db.Update(tx => tx.Create(spare, large));

        void Viewing(string what, int count, Action<View> work) => Time(what, count, () => db.View(work));
        void Writing(string what, int count, Action<Transaction> work) => Time(what, count, () =>
        {
            using Transaction tx = db.Begin();
            work(tx);
        });

        Viewing("Read 64 bytes", Parts, view =>
        {
            foreach (ObjectId id in ids) view.Read(id);
        });
        Viewing("Copy out 1 MiB", 10, view =>
        {
            for (int i = 0; i < 10; i++) view.ReadRange(drawing, 0, room, 0, room.Length);
        });
        Time("View with one read", Parts, () =>
        {
            for (int i = 0; i < Parts; i++) db.View(view => view.Read(ids[0]).Length);
        });
        Viewing("Look up a key", Parts, view =>
        {
            foreach (string key in keys) view.Lookup(index, key);
        });
        Viewing("Look up 10,000 keys, each", Parts, view => view.LookupMany(index, keys));
        Viewing("Scan a file, each object", Parts, view =>
        {
            foreach (Entry entry in view.Scan(file)) _ = entry.Bytes.Length;
        });
        Viewing("Scan an index, each key", Parts, view =>
        {
            foreach (Binding<ObjectId> binding in view.Scan(index)) _ = binding.Id;
        });
        Writing("Create 64 bytes", Parts, tx =>
        {
            for (int i = 0; i < Parts; i++) tx.Create(spare, small);
        });
        Time("Save 64 bytes", 200, () =>
        {
            for (int i = 0; i < 200; i++)
            {
                small[0]++;
                db.Update(tx => tx.Write(ids[0], small));
            }
        });
        Time("Save 1 MiB", 1, () => db.Update(tx => tx.Create(spare, large)));
        return 0;
    }

    // The first half second is not counted: .NET optimizes code only once it has run for a while.
    private static void Time(string what, int count, Action work)
    {
        for (var warming = Stopwatch.StartNew(); warming.ElapsedMilliseconds < 500;) work();
        double best = Enumerable.Range(0, Rounds).Min(_ =>
        {
            var watch = Stopwatch.StartNew();
            work();
            return watch.Elapsed.TotalSeconds;
        });
        Console.WriteLine($"{what}\t{best * 1e9 / count:F0}");
    }
}
