using System.Runtime.InteropServices;

namespace Strake.Interop;

internal abstract partial class Callback
{
    private delegate ErrorCode Function(nint txn, nint context);

    private static readonly Function FromLibrary = (txn, _) => Enter(txn);

    private bool aborting;
    private object? abortState;

    public static nint EntryPoint { get; } = Marshal.GetFunctionPointerForDelegate(FromLibrary);

    partial void SuspendAbort(Exception exception)
    {
        if (exception is not ThreadAbortException abort || (Thread.CurrentThread.ThreadState & ThreadState.AbortRequested) == 0) return;
        (aborting, abortState) = (true, abort.ExceptionState);
        Thread.ResetAbort();
    }

    partial void ResumeAbort()
    {
        if (aborting) Thread.CurrentThread.Abort(abortState);
    }
}
