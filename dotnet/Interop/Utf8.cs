using System.Text;

namespace Strake.Interop;

internal static unsafe class Utf8
{
    // It refuses half a surrogate pair, since replacing that would make different keys the same.
    public static readonly UTF8Encoding Strict = new(encoderShouldEmitUTF8Identifier: false, throwOnInvalidBytes: true);

    public static byte[]? Terminated(string? text, string parameter)
    {
        if (text == null) return null;
        if (text.IndexOf('\0') >= 0) throw new ArgumentException("The text must not contain NUL.", parameter);
        return Strict.GetBytes(text + '\0');
    }

    public static string Decode(byte* terminated)
    {
        int size = 0;
        while (terminated[size] != 0) size++;
        return Encoding.UTF8.GetString(terminated, size);
    }

    public static string Decode(strake_bytes bytes) =>
        bytes.size == 0 ? "" : Encoding.UTF8.GetString((byte*)bytes.data, (int)bytes.size);

    public static string DecodeAndFree(byte* terminated)
    {
        try
        {
            return Decode(terminated);
        }
        finally
        {
            strake_free(terminated);
        }
    }
}
