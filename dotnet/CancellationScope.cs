namespace Strake;

/// <summary>
/// Until it is disposed, a token cancels every call that this thread makes to Strake. It is for calls that take no
/// token themselves, such as the reads of a transaction from <see cref="Database.Begin"/>.
/// </summary>
/// <remarks>
/// A cancelled call throws <see cref="OperationCanceledException"/> within a tenth of a second, and has committed
/// nothing. If it had sent its commit, it returns or throws <see cref="OutcomeUnknownException"/> instead.
/// Scopes nest, and the outer tokens still count. Do not await inside one: it must end on the thread that began it.
/// </remarks>
public readonly struct CancellationScope : IDisposable
{
    [ThreadStatic] private static Obeyed? current;

    // A thread that leaves a scope at an await must not obey it in its next task.
    private static readonly AsyncLocal<Obeyed?> Flow = new(change => Obey(change.CurrentValue));

    private readonly Obeyed? obeyed;

    /// <summary>Begins the scope.</summary>
    public CancellationScope(CancellationToken cancellationToken)
    {
        if (!cancellationToken.CanBeCanceled) return;
        Flow.Value = obeyed = new Obeyed(cancellationToken, current);
    }

    /// <summary>Ends the scope, and any that are still open within it.</summary>
    /// <exception cref="InvalidOperationException">Another thread began it.</exception>
    public void Dispose()
    {
        if (obeyed is not { HasEnded: false }) return;
        Obeyed? found = current;
        while (found != null && found != obeyed) found = found.Outer;
        if (found == null)
        {
            obeyed.End();
            throw new InvalidOperationException("A CancellationScope must end on the thread that began it, so do not await inside one.");
        }
        while (!obeyed.HasEnded)
        {
            Obeyed innermost = current!;
            Flow.Value = innermost.Outer;
            innermost.End();
            innermost.Close();
        }
    }

    private static void Obey(Obeyed? scope)
    {
        while (scope != null && (scope.HasEnded || scope.Thread != Thread.CurrentThread)) scope = scope.Outer;
        current = scope;
        strake_obey(scope?.Cancellation ?? 0);
    }

    internal static OperationCanceledException Cancelled(Exception? inner)
    {
        for (Obeyed? scope = current; scope != null; scope = scope.Outer)
        {
            if (scope.Token.IsCancellationRequested) return new("The call was cancelled.", inner, scope.Token);
        }
        return new("The call was cancelled, since its object or its Database has been disposed.", inner);
    }

    private sealed class Obeyed
    {
        public readonly CancellationToken Token;
        public readonly Obeyed? Outer;
        public readonly Thread Thread = Thread.CurrentThread;
        public readonly nint Cancellation;
        private readonly CancellationTokenRegistration[] registrations;
        private int closed;

        public unsafe Obeyed(CancellationToken token, Obeyed? outer)
        {
            (Token, Outer) = (token, outer);
            registrations = new CancellationTokenRegistration[(outer?.registrations.Length ?? 0) + 1];
            nint cancellation;
            Errors.Check(strake_new_cancellation(&cancellation));
            Cancellation = cancellation;
            int count = 0;
            for (Obeyed? scope = this; scope != null; scope = scope.Outer)
            {
                registrations[count++] = scope.Token.Register(static self => ((Obeyed)self!).Close(), this);
            }
        }

        public bool HasEnded { get; private set; }

        public void End()
        {
            HasEnded = true;
            foreach (CancellationTokenRegistration registration in registrations) registration.Dispose();
        }

        public void Close()
        {
            if (Interlocked.Exchange(ref closed, 1) == 0) strake_close(Cancellation);
        }
    }
}
