using System.Runtime.CompilerServices;

namespace Strake.Interop;

// The thread's synchronization context while a callback runs. An async void method gives its caller no sign that it
// has stopped at an await, but it tells this before it starts, and so can be refused. The rest is the outer context's.
//
// An update refuses every such method, since any might be part of the edit. A view refuses only a body that is one.
internal sealed class AsyncGuard : SynchronizationContext, IDisposable
{
    private static readonly SynchronizationContext Pool = new();

    private readonly SynchronizationContext? outer = Current;
    private readonly bool isUpdate;
    private Delegate? body; // Null once it has ended.
    private bool refused;

    public AsyncGuard(Delegate body, bool isUpdate)
    {
        (this.body, this.isUpdate) = (body, isUpdate);
        SetSynchronizationContext(this);
    }

    private SynchronizationContext Outer => outer ?? Pool;

    public static ArgumentException Refusal() => new(
        "The callback must not be async or start an async void method, since the transaction would end at the first await. " +
        "Await before or after the call, or put the whole call in Task.Run.", nameof(body));

    // The body may have caught the refusal.
    public void ThrowIfRefused()
    {
        if (refused) throw Refusal();
    }

    public void Dispose()
    {
        body = null;
        if (Current == this) SetSynchronizationContext(outer);
    }

    public override void OperationStarted()
    {
        if (body != null && (isUpdate || body.Method.IsDefined(typeof(AsyncStateMachineAttribute), false)))
        {
            refused = true;
            throw Refusal();
        }
        Outer.OperationStarted();
    }

    public override void OperationCompleted() => Outer.OperationCompleted();

    public override void Post(SendOrPostCallback action, object? state) => Outer.Post(action, state);

    public override void Send(SendOrPostCallback action, object? state) => Outer.Send(action, state);

    public override SynchronizationContext CreateCopy() => Outer.CreateCopy();
}
