internal sealed class CancellationTests : Fixture
{
    public void ACancelledUpdateCommitsNothing()
    {
        using var stop = new CancellationTokenSource();
        var cancelled = Throws<OperationCanceledException>(() => db.Update(
            tx =>
            {
                tx.Write(part, "lost");
                stop.Cancel();
            },
            null, stop.Token));
        Equal(stop.Token, cancelled.CancellationToken);
        Equal("steel", TextOf(part));
    }

    public void AWaitForTheServerIsCancelled()
    {
        using var stop = new CancellationTokenSource(TimeSpan.FromMilliseconds(100));
        var endless = new DatabaseOptions { Timeout = Timeout.InfiniteTimeSpan };
        Finish(Start(() => Throws<OperationCanceledException>(() => Database.Connect(Url("STRAKE_STOPPED_URL"), endless, stop.Token))));
    }

    public void AScopeCoversCallsWithNoToken()
    {
        using var stop = new CancellationTokenSource();
        using Transaction tx = db.Begin();
        using (new CancellationScope(stop.Token))
        {
            tx.Write(part, "lost");
            stop.Cancel();
            Throws<OperationCanceledException>(() => tx.Read(part));
            Throws<OperationCanceledException>(() => tx.Commit());
        }
        Equal("steel", TextOf(part));
    }

    public void AScopeThatAnotherThreadEndsSaysSoAndCancelsNothing() => Finish(Start(() =>
    {
        using var stop = new CancellationTokenSource();
        using IDisposable scope = new CancellationScope(stop.Token); // In C# 7.3, `using` takes nothing else.
        Finish(Start(() => Throws<InvalidOperationException>(scope.Dispose)));
        stop.Cancel();
        Equal("steel", TextOf(part));
    }));

    public void AThreadThatLeavesAScopeAtAnAwaitNoLongerObeysIt() => Finish(Start(() =>
    {
        using var stop = new CancellationTokenSource();
        async Task WaitInAScope()
        {
            using (new CancellationScope(stop.Token)) await new TaskCompletionSource<int>().Task;
        }
        _ = WaitInAScope();
        stop.Cancel();
        Equal("steel", TextOf(part));
    }));

    public void TheOuterTokenCountsWithinAnInnerCallAndAfterIt()
    {
        using CancellationTokenSource outer = new(), inner = new();
        using var scope = new CancellationScope(outer.Token);
        var cancelled = Throws<OperationCanceledException>(() => db.View(_ => outer.Cancel(), null, inner.Token));
        Equal(outer.Token, cancelled.CancellationToken);
        Throws<OperationCanceledException>(() => TextOf(part));
    }

    public void DisposingADatabaseCancelsWhatCameFromIt()
    {
        using Watch watch = db.Watch(part);
        Task waiting = Start(() => Throws<OperationCanceledException>(() => watch.Next(Timeout.InfiniteTimeSpan)));
        db.Dispose();
        Finish(waiting);
    }

    public void DisposingAWatchEndsAWaitInIt()
    {
        Watch watch = db.Watch(part);
        Exception? ended = null;
        var thread = new Thread(() =>
        {
            try
            {
                watch.Next(Timeout.InfiniteTimeSpan);
            }
            catch (Exception exception)
            {
                ended = exception;
            }
        });
        thread.Start();
        thread.Join(100); // It is right in either order, and this makes the harder one likely.
        watch.Dispose();
        True(thread.Join(HangTime));
        True(ended is OperationCanceledException or ObjectDisposedException);
    }
}
