using System.Runtime.InteropServices;

namespace Strake.Interop;

internal abstract unsafe partial class Callback
{
    public static nint EntryPoint => (nint)(delegate* unmanaged<nint, nint, ErrorCode>)&FromLibrary;

    [UnmanagedCallersOnly]
    private static ErrorCode FromLibrary(nint txn, nint context) => Enter(txn);
}
