using System.Runtime.InteropServices;

namespace Strake.Interop;

// Many keys in one pinned buffer, as the C interface takes them.
internal readonly unsafe struct KeyList : IDisposable
{
    public readonly strake_bytes[] Keys;
    private readonly GCHandle pin;

    public KeyList(IReadOnlyList<string> keys)
        : this(keys.Count, i => Utf8.Strict.GetByteCount(keys[i]),
               (i, buffer, at) => Utf8.Strict.GetBytes(keys[i], 0, keys[i].Length, buffer, at))
    {
    }

    public KeyList(IReadOnlyList<byte[]> keys)
        : this(keys.Count, i => Arguments.NotNull(keys[i], nameof(keys)).Length,
               (i, buffer, at) => keys[i].CopyTo(buffer, at))
    {
    }

    private KeyList(int count, Func<int, int> sizeOf, Action<int, byte[], int> copy)
    {
        Keys = new strake_bytes[count];
        int total = 0;
        for (int i = 0; i < count; i++) total = checked(total + (int)(Keys[i].size = (nuint)sizeOf(i)));
        var buffer = new byte[total];
        for (int i = 0, at = 0; i < count; at += (int)Keys[i++].size) copy(i, buffer, at);
        pin = GCHandle.Alloc(buffer, GCHandleType.Pinned);
        byte* next = (byte*)pin.AddrOfPinnedObject();
        for (int i = 0; i < count; next += Keys[i++].size) Keys[i].data = next;
    }

    public void Dispose() => pin.Free();
}
