using System.Collections;
using System.Runtime.CompilerServices;
using System.Runtime.ExceptionServices;
using System.Threading.Tasks;

namespace Strake.Interop;

// One call of View or Update, as the library's callback sees it. No exception may cross the
// library, so the callback keeps it, returns a code, and it is thrown again outside.
//
// It reports success, on which an update commits, only if the whole of the body has run and its
// transaction is still open.
internal abstract partial class Callback : IDisposable
{
    private const ErrorCode Threw = (ErrorCode)(-1);

    // The library calls back on the calling thread, so the innermost call is the one that is meant.
    [ThreadStatic] private static Callback? current;

    private readonly Callback? outer = current;
    private readonly Handle database;
    private Exception? thrown;
    private ErrorCode returned;

    protected Callback(Handle database, Delegate body)
    {
        (this.database, Body) = (database, body);
        current = this;
    }

    protected Delegate Body { get; }

    protected abstract bool IsUpdate { get; }

    public void Dispose() => current = outer;

    // Takes the code of the library's call.
    public void Finish(ErrorCode code)
    {
        GC.KeepAlive(database);
        ResumeAbort();
        if (code == ErrorCode.None) return;
        if (thrown != null && code == returned) ExceptionDispatchInfo.Capture(thrown).Throw();
        throw Errors.Last(thrown);
    }

    protected abstract void Run(Handle transaction);

    // Only .NET Framework can abort a thread. It throws that again at the end of every catch.
    partial void SuspendAbort(Exception exception);

    partial void ResumeAbort();

    private static ErrorCode Enter(nint txn)
    {
        Callback call = current!;
        Handle? lent = null;
        try
        {
            call.thrown = null;
            call.ResumeAbort();
            lent = Handle.Borrow(call.IsUpdate ? nameof(Transaction) : nameof(View), txn, call.database);
            using (var guard = new AsyncGuard(call.Body, call.IsUpdate))
            {
                call.Run(lent);
                guard.ThrowIfRefused();
            }
            if (!lent.Close() && call.IsUpdate) throw Misused("the callback disposed its transaction, so nothing was saved: leave that to Update");
            return ErrorCode.None;
        }
        catch (Exception exception)
        {
            call.SuspendAbort(exception);
            call.thrown = call.IsUpdate ? WithoutInnerDoubt(exception) : exception;
            return call.returned = call.thrown == exception && exception is StrakeException failure ? failure.Code : Threw;
        }
        finally
        {
            lent?.Close();
        }
    }

    // The caller would take another transaction's id for that of its update. It may be any thread's.
    private static Exception WithoutInnerDoubt(Exception exception)
    {
        IEnumerable<Exception> all = exception is AggregateException several ? several.Flatten().InnerExceptions : [exception];
        return all.OfType<OutcomeUnknownException>().FirstOrDefault() is not { } doubt ? exception : Misused(
            $"this update saved nothing, but transaction {doubt.TransactionId} within its callback may have committed: " +
            "ask for that one's outcome, and catch OutcomeUnknownException inside the callback", exception);
    }

    private static MisuseException Misused(string message, Exception? inner = null) => new(new Failure(ErrorCode.Misuse, false, message, inner));
}

// `body` is a Func<TView, TResult> or an Action<TView>.
internal sealed class Callback<TView, TResult>(Handle database, Delegate body) : Callback(database, body) where TView : View
{
    private static readonly bool IsAwaitable = typeof(TResult).GetMethod("GetAwaiter", Type.EmptyTypes) != null;

    public TResult Result { get; private set; } = default!;

    protected override bool IsUpdate => typeof(TView) == typeof(Transaction);

    protected override void Run(Handle transaction)
    {
        if (IsAwaitable) throw AsyncGuard.Refusal();
        var view = (TView)(IsUpdate ? new Transaction(transaction) : new View(transaction));
        if (Body is Func<TView, TResult> function) Result = function(view);
        else ((Action<TView>)Body)(view);
        if (Result is Task || (IsUpdate && Result is IAsyncStateMachine)) throw AsyncGuard.Refusal();
        if (IsUpdate && Result is IEnumerator lazy && lazy.GetType().IsDefined(typeof(CompilerGeneratedAttribute), false))
        {
            throw new ArgumentException("The callback must not return an iterator, which would run after its transaction. Return a list.", "body");
        }
    }
}
