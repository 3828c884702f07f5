using static Fixture;

// Threads that edit parts and roll up their weight while run.py kills servers. Other crowds share the parts.
//
// A part holds its weight as text, as examples/Weights.cs expects, and one object holds the total. For each line of
// input this answers once it has a new session, and every thread has done more work. At the end it prints the weight
// that it has added.
internal sealed class Crowd
{
    private const int Parts = 200, FirstWeight = 1000, Editors = 3, StepsBetweenFaults = 10;

    private readonly Database db = Connect(label: "crowd");
    private readonly long[] steps = new long[Editors + 2];
    private volatile bool stopping;
    private FileId block;
    private ObjectId total;
    private long added;

    public int Run()
    {
        (block, total) = db.Update(FindOrLoad);
        List<Task> threads = [Start(Audit), Start(Follow), .. Enumerable.Range(2, Editors).Select(slot => Start(() => Edit(slot)))];
        for (long sessions = 0; Console.ReadLine() != null;)
        {
            long[] before = [.. steps];
            long FewestSteps() => before.Select((count, slot) => Volatile.Read(ref steps[slot]) - count).Min();
            Await(() => threads.Any(thread => thread.IsFaulted) ||
                        (FewestSteps() >= StepsBetweenFaults && db.Counters.Sessions > sessions));
            threads.Find(thread => thread.IsFaulted)?.Wait();
            Console.WriteLine($"sessions {sessions = db.Counters.Sessions}");
        }
        stopping = true;
        Finish(Task.WhenAll(threads));
        Console.WriteLine($"added {added}");
        return 0;
    }

    private static long WeightIn(Bytes part) => long.Parse(part.ToString());

    private static (FileId, ObjectId) FindOrLoad(Transaction tx)
    {
        if (tx.LookupFile("block") is { } found) return (found, tx.Scan(tx.LookupFile("totals")!.Value).Single().Id);
        FileId file = tx.CreateFile("block");
        for (int i = 0; i < Parts; i++) tx.Bind($"part {i}", tx.Create(file, $"{FirstWeight}"));
        return (file, tx.Create(tx.CreateFile("totals"), Bytes.Of<long>(Parts * FirstWeight)));
    }

    // Each edit also counts itself, so one that was lost or repeated shows at the next.
    private void Edit(int slot)
    {
        using Database own = Connect();
        ObjectId count = own.Update(tx => tx.Create(tx.CreateFile($"{Guid.NewGuid()}"), Bytes.Of(0L)));
        var random = new Random(slot);
        for (; !stopping; Interlocked.Increment(ref steps[slot]))
        {
            int number = random.Next(4) == 0 ? random.Next(Parts) : random.Next(5), grams = random.Next(1, 100);
            Equal(steps[slot], own.Update(tx =>
            {
                ObjectId part = tx.Lookup($"part {number}")!.Value;
                tx.Write(part, $"{WeightIn(tx.Read(part)) + grams}");
                tx.Add(total, 0, grams);
                long earlier = tx.Read(count).Read<long>();
                tx.Write(count, Bytes.Of(earlier + 1));
                return earlier;
            }));
            Interlocked.Add(ref added, grams);
        }
        Equal(steps[slot], own.View(view => view.Read(count).Read<long>()));
    }

    // Every roll-up equals the total, and has every edit that this process had seen acknowledged.
    private void Audit()
    {
        for (; !stopping; Interlocked.Increment(ref steps[0]))
        {
            long least = (Parts * FirstWeight) + Interlocked.Read(ref added);
            var (sum, stored) = db.View(view => (view.Scan(block).Sum(part => WeightIn(part.Bytes)), view.Read(total).Read<long>()));
            Equal(stored, sum);
            True(sum >= least);
        }
    }

    // News goes on after each fault, in order of commit.
    private void Follow()
    {
        using Watch watch = db.Watch(block, TimeSpan.FromMilliseconds(10));
        for (ulong latest = 0; !stopping;)
        {
            foreach (Change change in watch.Next(TimeSpan.FromMilliseconds(100)).Changes)
            {
                True(change.Commit > latest);
                latest = change.Commit;
                Interlocked.Increment(ref steps[1]);
            }
        }
    }
}
