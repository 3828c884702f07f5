using System.Reflection;

// With no argument it runs every public method of every Fixture. run.py starts it.
internal static class Program
{
    private static int Main(string[] args) => args.FirstOrDefault() switch
    {
        "crowd" => new Crowd().Run(),
        "speed" => Speed.Run(),
        "claim" => HoldClaim(args[1], args[2]),
        _ => RunTests(args.FirstOrDefault() ?? ""),
    };

    private static int RunTests(string pattern)
    {
        int passed = 0, failed = 0;
        foreach (Type type in typeof(Fixture).Assembly.GetTypes().Where(type => type.IsSubclassOf(typeof(Fixture))))
        {
            const BindingFlags Tests = BindingFlags.Public | BindingFlags.Instance | BindingFlags.DeclaredOnly;
            foreach (MethodInfo test in type.GetMethods(Tests).Where(test => $"{type}.{test.Name}".Contains(pattern)))
            {
                Console.WriteLine($"{type}.{test.Name}");
                try
                {
                    using var fixture = (Fixture)Activator.CreateInstance(type)!;
                    test.Invoke(fixture, null);
                    passed++;
                }
                catch (TargetInvocationException failure)
                {
                    Console.WriteLine($"FAILED: {failure.InnerException}");
                    failed++;
                }
            }
        }
        Console.WriteLine($"{passed} passed, {failed} failed");
        return passed > 0 && failed == 0 ? 0 : 1;
    }

    // Until its input ends.
    private static int HoldClaim(string name, string label)
    {
        using Database db = Fixture.Connect();
        using Claim claim = db.Claim(db.View(view => view.Lookup(name)!.Value), label);
        Console.WriteLine("ready");
        Console.In.ReadToEnd();
        return 0;
    }
}
