using System.Reflection;
using System.Runtime.CompilerServices;
using System.Runtime.InteropServices;

namespace Strake.Interop;

internal static partial class Native
{
    // A host that loads a plug-in by its path ignores the list of the plug-in's native libraries.
#pragma warning disable CA2255 // A static constructor would add a check to every call.
    [ModuleInitializer]
    internal static void LookInRuntimesFolder() => NativeLibrary.SetDllImportResolver(typeof(Native).Assembly, Resolve);

    private static nint Resolve(string name, Assembly assembly, DllImportSearchPath? paths)
    {
        string file = OperatingSystem.IsWindows() ? "win-x64/native/strake.dll" : "linux-x64/native/libstrake.so";
        if (Path.GetDirectoryName(assembly.Location) is not { } folder) return 0;
        string path = Path.GetFullPath(Path.Combine(folder, "runtimes", file));
        return File.Exists(path) ? NativeLibrary.Load(path) : 0;
    }
}
