using System.Runtime.InteropServices;

namespace Strake.Interop;

// A revision as the C interface takes it.
internal readonly unsafe struct PinnedRevision : IDisposable
{
    public readonly strake_revision Value;
    private readonly GCHandle pin;

    public PinnedRevision(Revision? revision)
    {
        if (revision == null) return;
        byte[] name = Utf8.Strict.GetBytes(revision.Name);
        pin = GCHandle.Alloc(name, GCHandleType.Pinned);
        Value = new() { name = Arguments.Pinned((byte*)pin.AddrOfPinnedObject(), name.Length), id = revision.Id };
    }

    public void Dispose()
    {
        if (pin.IsAllocated) pin.Free();
    }
}
