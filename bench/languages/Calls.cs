// The calls from C#. run.py describes the arguments and the output.
using System;
using System.Diagnostics;
using System.IO;
using System.Linq;
using Strake;

string call = args[0], url = args[1], after = args[4];
var period = TimeSpan.FromSeconds(double.Parse(args[2]));
var file = new FileId(uint.Parse(args[3]));
ulong last = ulong.Parse(args[5]);
var options = new DatabaseOptions { PreferStandby = args[6] != "", CacheFolder = args[7] == "" ? null : args[7] };

using Database db = Database.Connect(url);
ObjectId[] ids = call == "open" ? [] : db.View(view => view.Scan(file).Select(part => part.Id).ToArray());

Func<long> timed = call switch
{
    "position" => () => long.Parse(db.Position().Split('-')[^1]),
    "history" => () => SumOfCommits(next => db.History(ids[0], next), null),
    "commits" => () => SumOfCommits(next => db.Commits(next), after),
    "watch" => Watch,
    "revision" => Revision,
    "read" => () => db.View(view => ids.Sum(id => view.Read(id).Read<long>())),
    "scan" => () => db.View(RollUp),
    "edit" => () => db.Update(Edit),
    "open" => Open,
    _ => throw new ArgumentException($"no call is named {call}"),
};

using var output = new StreamWriter(Console.OpenStandardOutput());
var clock = Stopwatch.StartNew();
for (int round = 0; round < 2 || clock.Elapsed < period; round++)
{
    TimeSpan began = clock.Elapsed;
    long answer = timed();
    output.WriteLine($"{(clock.Elapsed - began).TotalNanoseconds:F0} {answer}");
}

long RollUp(View view) => view.Scan(file).Sum(part => part.Bytes.Read<long>());

long SumOfCommits(Func<string?, TrailPage> next, string? position)
{
    for (long sum = 0; ;)
    {
        TrailPage page = next(position);
        sum += page.Entries.Sum(entry => (long)entry.Commit);
        if (!page.More) return sum;
        position = page.Next;
    }
}

long Watch()
{
    using Watch watch = db.Watch(file, after: after);
    long sum = 0;
    for (ulong heard = 0; heard < last;)
    {
        News news = watch.Next(TimeSpan.FromSeconds(10));
        if (news.Changes.Count == 0) break;
        foreach (Change change in news.Changes) sum += (long)(heard = change.Commit);
    }
    return sum;
}

long Revision()
{
    db.DropRevision(db.CreateRevision("issued", TimeSpan.FromHours(1)));
    return db.Revisions().Count;
}

long Edit(Transaction tx)
{
    foreach (ObjectId id in ids) tx.Patch(id, 0, Bytes.Of(tx.Read(id).Read<long>() + 1));
    return ids.Length;
}

long Open()
{
    using Database fresh = Database.Connect(url, options);
    return fresh.View(RollUp);
}
