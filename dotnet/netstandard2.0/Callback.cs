using System.Runtime.InteropServices;

namespace Strake.Interop;

internal abstract partial class Callback
{
    private delegate ErrorCode Function(nint txn, nint context);

    private static readonly Function FromLibrary = (txn, _) => Enter(txn);

    public static nint Body { get; } = Marshal.GetFunctionPointerForDelegate(FromLibrary);
}
