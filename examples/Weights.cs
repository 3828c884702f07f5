// Moves weight between two named parts from C#, through the C interface and with no shim.
//
//   mcs Weights.cs && STRAKE_URL=... mono Weights.exe FROM TO GRAMS
//
// A part's object holds its weight as decimal text, so `echo 900 | strake put keel` makes one.
using System;
using System.Runtime.ExceptionServices;
using System.Runtime.InteropServices;
using System.Text;
using System.Threading;

class StrakeException : Exception {
  public readonly int Code;
  public StrakeException(int code, string message) : base(message) { Code = code; }
}

// The few functions of <strake/strake.h> that this program needs.
static class Native {
  const string Library = "libstrake.so";

  public struct Bytes { public IntPtr Data, Size; }
  public struct Error { public int Code, Retryable; public IntPtr Message; }
  public delegate int Body(IntPtr txn, IntPtr context);

  [DllImport(Library)] public static extern IntPtr strake_last_error();
  [DllImport(Library)] public static extern int strake_close(IntPtr handle);
  [DllImport(Library)] public static extern int strake_new_cancellation(out IntPtr cancellation);
  [DllImport(Library)] public static extern void strake_obey(IntPtr cancellation);
  [DllImport(Library)] public static extern int strake_connect(string url, IntPtr options, out IntPtr db);
  [DllImport(Library)] public static extern int strake_update(IntPtr db, IntPtr options, Body body, IntPtr context, out ulong commit);
  [DllImport(Library)] public static extern int strake_lookup(IntPtr txn, Bytes name, out ulong id);
  [DllImport(Library)] public static extern int strake_read(IntPtr txn, ulong id, out Bytes bytes);
  [DllImport(Library)] public static extern int strake_write(IntPtr txn, ulong id, Bytes bytes);

  public static void Check(int code) {
    if (code == 0) return;
    var error = Marshal.PtrToStructure<Error>(strake_last_error());
    throw new StrakeException(code, Marshal.PtrToStringUTF8(error.Message));
  }

  // Lends the text's bytes to a call.
  public static void With(string text, Func<Bytes, int> call) {
    byte[] bytes = Encoding.UTF8.GetBytes(text);
    var pin = GCHandle.Alloc(bytes, GCHandleType.Pinned);
    try {
      Check(call(new Bytes { Data = pin.AddrOfPinnedObject(), Size = (IntPtr)bytes.Length }));
    } finally {
      pin.Free();
    }
  }

  // Makes this thread's calls obey the token while `work` runs.
  public static void Obeying(CancellationToken token, Action work) {
    IntPtr cancellation;
    Check(strake_new_cancellation(out cancellation));
    strake_obey(cancellation);
    try {
      using (token.Register(() => strake_close(cancellation))) work();
    } finally {
      strake_obey(IntPtr.Zero);
      strake_close(cancellation);  // Closing it twice is harmless.
    }
  }
}

class Transaction {
  readonly IntPtr txn;
  public Transaction(IntPtr handle) { txn = handle; }

  public ulong Lookup(string name) {
    ulong id = 0;
    Native.With(name, bytes => Native.strake_lookup(txn, bytes, out id));
    if (id == 0) throw new ArgumentException($"no part is named {name}");
    return id;
  }

  public string Read(ulong id) {
    Native.Bytes bytes;
    Native.Check(Native.strake_read(txn, id, out bytes));
    return Marshal.PtrToStringUTF8(bytes.Data, (int)bytes.Size);
  }

  public void Write(ulong id, string text) {
    Native.With(text, bytes => Native.strake_write(txn, id, bytes));
  }
}

class Database : IDisposable {
  const int Threw = -1;
  readonly IntPtr db;

  public Database(string url) { Native.Check(Native.strake_connect(url, IntPtr.Zero, out db)); }
  public void Dispose() { Native.strake_close(db); }

  // Runs `edit`, again if it loses to another, and commits. No exception may cross the library.
  public void Update(Action<Transaction> edit) {
    ExceptionDispatchInfo thrown = null;
    Native.Body body = (txn, context) => {
      try {
        edit(new Transaction(txn));
        return 0;
      } catch (StrakeException failure) {
        return failure.Code;
      } catch (Exception own) {
        thrown = ExceptionDispatchInfo.Capture(own);
        return Threw;
      }
    };
    ulong commit;
    int code = Native.strake_update(db, IntPtr.Zero, body, IntPtr.Zero, out commit);
    if (code == Threw) thrown.Throw();
    Native.Check(code);
  }
}

static class Weights {
  static string Move(Transaction tx, string name, long grams) {
    ulong part = tx.Lookup(name);
    long weight = checked(long.Parse(tx.Read(part)) + grams);
    if (weight < 0) throw new ArgumentException($"{name} is too light");
    tx.Write(part, weight.ToString());
    return $"{name} {weight}";
  }

  static int Main(string[] args) {
    string url = Environment.GetEnvironmentVariable("STRAKE_URL");
    long grams;
    if (url == null || args.Length != 3 || !long.TryParse(args[2], out grams)) {
      Console.Error.WriteLine("usage: STRAKE_URL=... Weights FROM TO GRAMS");
      return 2;
    }
    var stop = new CancellationTokenSource();
    Console.CancelKeyPress += (sender, press) => { press.Cancel = true; stop.Cancel(); };
    try {
      string result = null;  // Each run sets it, and only the last one counts.
      Native.Obeying(stop.Token, () => {
        using (var db = new Database(url)) {
          db.Update(tx => result = $"{Move(tx, args[0], -grams)}, {Move(tx, args[1], grams)}");
        }
      });
      Console.WriteLine(result);
      return 0;
    } catch (Exception error) {
      Console.Error.WriteLine(error.Message);
      return 1;
    }
  }
}
