namespace Strake.Interop;

internal static unsafe class Arguments
{
    private static readonly DateTimeOffset Epoch = new(1970, 1, 1, 0, 0, 0, TimeSpan.Zero);

    public static T NotNull<T>(T? value, string parameter) where T : class =>
        value ?? throw new ArgumentNullException(parameter);

    public static T[] ToArray<T>(IEnumerable<T> items, string parameter) =>
        items as T[] ?? NotNull(items, parameter).ToArray();

    public static T[] Copy<T>(T* items, nuint count) where T : unmanaged
    {
        var copy = new T[count];
        for (int i = 0; i < copy.Length; i++) copy[i] = items[i];
        return copy;
    }

    public static byte[] Copy(strake_bytes bytes) => new Region(bytes.data, (int)bytes.size).ToArray();

    public static strake_bytes Pinned(byte* data, int size) => new() { data = data, size = (nuint)size };

    public static ulong Positive(long value, string parameter) =>
        value > 0 ? (ulong)value : throw new ArgumentOutOfRangeException(parameter, value, "It must be positive.");

    public static ulong NotNegative(long value, string parameter) =>
        value >= 0 ? (ulong)value : throw new ArgumentOutOfRangeException(parameter, value, "It must not be negative.");

    // Rounded up.
    public static ulong Milliseconds(TimeSpan span, string parameter)
    {
        if (span == Timeout.InfiniteTimeSpan) return ulong.MaxValue;
        return (NotNegative(span.Ticks, parameter) + TimeSpan.TicksPerMillisecond - 1) / TimeSpan.TicksPerMillisecond;
    }

    public static TimeSpan FromNanoseconds(ulong count) => TimeSpan.FromTicks((long)(count / 100));

    public static DateTimeOffset FromUnixNanoseconds(long count) => Epoch.AddTicks(count / 100);
}
