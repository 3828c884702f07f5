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

    private readonly Obeyed? obeyed;

    /// <summary>Begins the scope.</summary>
    public CancellationScope(CancellationToken cancellationToken)
    {
        if (!cancellationToken.CanBeCanceled) return;
        current = obeyed = new Obeyed(cancellationToken, current);
        strake_obey(obeyed.Cancellation);
    }

    /// <summary>Ends the scope, and any that are still open within it.</summary>
    /// <exception cref="InvalidOperationException">Another thread began it.</exception>
    public void Dispose()
    {
        if (obeyed is { HasEnded: false } && obeyed.Thread != Thread.CurrentThread)
        {
            obeyed.IgnoreTokens(); // Or they would cancel whatever that thread does next.
            throw new InvalidOperationException("A CancellationScope must end on the thread that began it, so do not await inside one.");
        }
        while (obeyed is { HasEnded: false } && current is { } innermost)
        {
            current = innermost.Outer;
            strake_obey(current?.Cancellation ?? 0);
            innermost.End();
        }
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
            IgnoreTokens();
            Close();
        }

        public void IgnoreTokens()
        {
            foreach (CancellationTokenRegistration registration in registrations) registration.Dispose();
        }

        private void Close()
        {
            if (Interlocked.Exchange(ref closed, 1) == 0) strake_close(Cancellation);
        }
    }
}
