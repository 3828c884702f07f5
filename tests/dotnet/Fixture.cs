// Each test has a connection, a file and an object of its own. They share one server.
internal abstract class Fixture : IDisposable
{
    // Only a hang lasts so long.
    public static readonly TimeSpan HangTime = TimeSpan.FromMinutes(2);

    protected readonly string unique = $"{Guid.NewGuid():N}/";
    protected readonly Database db = Connect();
    protected readonly FileId file;
    protected readonly ObjectId part;

    protected Fixture() => (file, part) = db.Update(tx =>
    {
        FileId created = tx.CreateFile(unique);
        return (created, tx.Create(created, "steel"));
    });

    // STRAKE_URL is the administrator's, STRAKE_ANN_URL may write, and STRAKE_GUEST_URL may only read.
    public static Database Connect(string variable = "STRAKE_URL", string? label = null) =>
        Database.Connect(Url(variable), new DatabaseOptions { Timeout = HangTime, Label = label });

    public static string Url(string variable = "STRAKE_URL") =>
        Environment.GetEnvironmentVariable(variable) ?? throw new InvalidOperationException($"Set {variable}.");

    public static void Equal<T>(T expected, T actual)
    {
        if (!EqualityComparer<T>.Default.Equals(expected, actual)) throw new Exception($"Expected {expected}, but got {actual}.");
    }

    public static void Same<T>(IEnumerable<T> expected, IEnumerable<T> actual)
    {
        T[] wanted = expected.ToArray(), got = actual.ToArray();
        if (wanted.SequenceEqual(got)) return;
        throw new Exception($"Expected [{string.Join(", ", wanted.Take(20))}], but got [{string.Join(", ", got.Take(20))}].");
    }

    public static void True(bool condition) => Equal(true, condition);

    public static T Throws<T>(Action action) where T : Exception
    {
        try
        {
            action();
        }
        catch (T expected) when (expected.GetType() == typeof(T))
        {
            return expected;
        }
        throw new Exception($"Expected {typeof(T)}, but nothing was thrown.");
    }

    public static void Await(Func<bool> condition) => True(SpinWait.SpinUntil(condition, HangTime));

    // On a thread of its own, since the pool is slow to grow.
    public static Task Start(Action action) => Task.Factory.StartNew(action, TaskCreationOptions.LongRunning);

    public static void Finish(Task task) => True(task.Wait(HangTime));

    public static byte[] Noise(int size)
    {
        var bytes = new byte[size];
        new Random(size).NextBytes(bytes);
        return bytes;
    }

    public void Dispose() => db.Dispose();

    protected string TextOf(ObjectId id) => db.View(view => view.Read(id).ToString());
}
