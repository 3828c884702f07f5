internal sealed class SpanTests : Fixture
{
    public void SpansGoInAndComeOut() => db.Update(tx =>
    {
        tx.Write(part, "plate"u8);
        Span<byte> buffer = stackalloc byte[8];
        Equal(4, tx.ReadRange(part, 1, buffer));
        tx.Write(part, buffer[..4]);
        ReadOnlySpan<byte> read = tx.Read(part);
        True(read.SequenceEqual("late"u8));
    });

    public void ReadingCopiesAndAllocatesNothing() => db.View(view =>
    {
        ReadOnlySpan<byte> first = view.Read(part);
        long before = GC.GetAllocatedBytesForCurrentThread();
        bool same = view.Read(part).Span == first;
        Equal((true, before), (same, GC.GetAllocatedBytesForCurrentThread()));
    });
}
