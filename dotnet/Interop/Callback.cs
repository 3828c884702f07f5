using System.Runtime.ExceptionServices;

namespace Strake.Interop;

// One call of View or Update, as the library's callback sees it. No exception may cross the
// library, so the callback keeps it, returns a code, and it is thrown again outside.
internal abstract partial class Callback : IDisposable
{
    private const ErrorCode Threw = (ErrorCode)(-1);

    // The library calls back on the calling thread, so the innermost call is the one that is meant.
    [ThreadStatic] private static Callback? current;

    private readonly Callback? outer = current;
    private readonly Handle database;
    private Exception? thrown;
    private ErrorCode returned;

    protected Callback(Handle database)
    {
        this.database = database;
        current = this;
    }

    public void Dispose() => current = outer;

    // Takes the code of the library's call.
    public void Finish(ErrorCode code)
    {
        GC.KeepAlive(database);
        if (code == ErrorCode.None) return;
        if (thrown != null && code == returned) ExceptionDispatchInfo.Capture(thrown).Throw();
        throw Errors.Last(thrown);
    }

    protected abstract string Kind { get; }

    protected abstract void Run(Handle transaction);

    private static ErrorCode Enter(nint txn)
    {
        Callback call = current!;
        Handle? lent = null;
        try
        {
            call.thrown = null;
            call.Run(lent = Handle.Borrow(call.Kind, txn, call.database));
            return ErrorCode.None;
        }
        catch (Exception exception)
        {
            call.thrown = exception;
            return call.returned = exception is StrakeException failure ? failure.Code : Threw;
        }
        finally
        {
            lent?.Close();
        }
    }
}

// `body` is a Func<TView, TResult> or an Action<TView>.
internal sealed class Callback<TView, TResult>(Handle database, Delegate body) : Callback(database) where TView : View
{
    private static readonly bool IsAwaitable = typeof(TResult).GetMethod("GetAwaiter", Type.EmptyTypes) != null;
    private static readonly bool IsUpdate = typeof(TView) == typeof(Transaction);

    public TResult Result { get; private set; } = default!;

    protected override string Kind => IsUpdate ? nameof(Transaction) : nameof(View);

    protected override void Run(Handle transaction)
    {
        if (IsAwaitable)
        {
            throw new ArgumentException(
                "The callback must not be async, since the transaction would end at its first await. " +
                "Await before or after the call, or put the whole call in Task.Run.", nameof(body));
        }
        var view = (TView)(IsUpdate ? new Transaction(transaction) : new View(transaction));
        if (body is Func<TView, TResult> function) Result = function(view);
        else ((Action<TView>)body)(view);
    }
}
