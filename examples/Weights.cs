// Moves weight between two named parts, or with no arguments rolls up the weight of all of them.
//
//   STRAKE_URL=... Weights [FROM TO GRAMS]
//
// A part's object holds its weight as decimal text, so `echo 900 | strake put keel` makes one.
// docs/dotnet.md says how to build it.
using System;
using System.Linq;
using System.Threading;
using Strake;

internal static class Weights
{
    private static long WeightOf(View view, ObjectId part) => long.Parse(view.Read(part).ToString());

    private static string Add(Transaction tx, string name, long grams)
    {
        ObjectId part = tx.Lookup(name) ?? throw new ArgumentException($"no part is named {name}");
        long weight = checked(WeightOf(tx, part) + grams);
        if (weight < 0) throw new ArgumentException($"{name} is too light");
        tx.Write(part, weight.ToString());
        return $"{name} {weight}";
    }

    private static string RollUp(View view)
    {
        ObjectId[] parts = view.Names().Select(name => name.Id).ToArray();
        view.Prefetch(parts);
        return $"{parts.Length} parts weigh {parts.Sum(part => WeightOf(view, part))}";
    }

    private static int Main(string[] args)
    {
        string url = Environment.GetEnvironmentVariable("STRAKE_URL");
        long grams = 0;
        if (url == null || !(args.Length == 0 || (args.Length == 3 && long.TryParse(args[2], out grams))))
        {
            Console.Error.WriteLine("usage: STRAKE_URL=... Weights [FROM TO GRAMS]");
            return 2;
        }
        var stop = new CancellationTokenSource();
        Console.CancelKeyPress += (sender, press) =>
        {
            press.Cancel = true;
            stop.Cancel();
        };
        try
        {
            using (Database db = Database.Connect(url, cancellationToken: stop.Token))
            {
                // An update is run again if it loses to another, and an exception aborts it.
                Console.WriteLine(args.Length == 0
                    ? db.View(RollUp, cancellationToken: stop.Token)
                    : db.Update(tx => $"{Add(tx, args[0], -grams)}, {Add(tx, args[1], grams)}", cancellationToken: stop.Token));
            }
            return 0;
        }
        catch (Exception error)
        {
            Console.Error.WriteLine(error.Message);
            return 1;
        }
    }
}
