# 118. The .NET package

## The problem

A yard's tools are plug-ins in .NET. The example bound 9 of the 92 C functions by hand, and every user would have had to do the rest.

## Which runtimes

A plug-in runs on its host's runtime. From memory, and not checked: AVEVA's products, and Autodesk's until 2024, host .NET Framework 4.x, and later ones .NET 8.
.NET Framework has spans only through the package `System.Memory`, whose versions are a known source of clashes among plug-ins in one process.

| Option | |
|---|---|
| `net8.0` alone, with `ReadOnlySpan<byte>` | Leaves out most of today's hosts |
| Also `netstandard2.0`, with `System.Memory` | A dependency, which could not be fetched here to test |
| Arrays on `netstandard2.0`, and spans on `net8.0` | Two interfaces, and a copy for each read |
| One `ref struct Bytes`, which converts to and from spans where they exist | Chosen |

`Bytes` also takes strings, which saves an overload of every call. And it knows its transaction, so a late use throws, where a span would read freed memory.
The assembly is `Strake.Client`, because `Strake.dll` and `strake.dll` are one file on Windows. It has a strong name, from a public key alone.
A 32-bit host is not served: the C interface's handles need 64 bits.

## Decisions

- **Calls take the raw handle,** and the `SafeHandle` only owns it. Marshalling it would put off a `Dispose` until the call ends, and that close is what cancels the call.
- **No `UpdateAsync`.** The library blocks, so it could only wrap `Task.Run`. An `async` callback would commit at its first `await`, so it is refused.
- **The bindings are checked as text.** `test_dotnet_binding.py` compares every function's types, every struct's fields and every code with the header, and
  needs no .NET. It failed, as it should, for a made-up function, field and code. The C interface lacked nothing.
- **The tests have a runner of 40 lines,** since no package could be fetched. They are built outside the checkout, from the `.nupkg`.

## Speed

Nanoseconds on Linux, through C and through C# on .NET 8:

| | C | C#, at first | C#, now |
|---|---|---|---|
| Read 64 bytes | 42 | 51-55 | 48-49 |
| View with one read | 990-1,020 | 1,200 | 1,200 |
| Look up a key | 135 | 164-183 | 158-161 |
| Scan a file, each object | 90-111 | 255-397 | 94-96 |
| Copy out 1 MiB | 42,000-48,000 | 41,000-45,000 | 31,000-41,000 |

The scan was the worst. Each step went through a delegate, and stored a struct of 40 bytes with a reference in it. A cursor of its own now keeps plain numbers.
The two changes were not timed apart. The first measurement hid this gap, and showed a view at 1,666 ns: on one CPU, .NET waits a second before it optimizes.

## What failed

**A thread vanished after a server was killed,** under wine on .NET 8, with no exception. The first suspects were the new socket watcher and mingw's condition variables.
Wine's trace showed a stale frame of its own exception handling, left by a C# `catch`, and then a stack overflow. A program with no Strake in it, which only throws and catches at
varying depths, loses its thread in the same way on .NET 8.0.29, and finishes on .NET 10. So the tests under wine use .NET 10, and .NET 8 is tested only on Linux.

**One run in the first fourteen never started.** The tests asked `wineserver -k0` whether their wine was up. Debian's wineserver makes a random folder for its socket, and two that
start together seem each to make one. Starting only that, it failed once in 79 times. The tests now look for the socket itself.

## Other checks

- The Duplex Apartment of buildingSMART's samples, 38,898 entities with made-up weights, was loaded from C# under wine into a cluster whose primary was killed twice.
  After 2,517 edits and 58 roll-ups, every roll-up had equalled the stored total, and every entity was as expected.
- The tests of the interface passed under wine with 8 KiB send buffers on a link of 200 Mbit/s, so that large writes had to wait for room.
- After the last fix, `scripts/test-windows test` passed 21 times of 21 on one CPU that three runs shared, 6 of them shaken. In the gate, with several CPUs,
  it took 72 s, and its build 43 s.

## Each call, timed

The slower of two runs of `scripts/test-windows speed`, on one core of a virtual Xeon that the server shares, with the database in memory. Reads are cached.

| | C | C# | C# on Mono | C, wine | C#, wine |
|---|---|---|---|---|---|
| Read 64 bytes | 46 ns | 51 ns | 149 ns | 66 ns | 95 ns |
| Copy out 1 MiB | 41 µs | 43 µs | 47 µs | 49 µs | 50 µs |
| View with one read | 929 ns | 1,099 ns | 1,684 ns | 1,433 ns | 1,872 ns |
| Look up a key | 107 ns | 128 ns | 273 ns | 145 ns | 232 ns |
| Look up 10,000 keys, each | 174 ns | 241 ns | 286 ns | 219 ns | 311 ns |
| Scan a file, each object | 86 ns | 91 ns | 208 ns | 186 ns | 218 ns |
| Scan an index, each key | 151 ns | 166 ns | 271 ns | 267 ns | 339 ns |
| Create 64 bytes | 194 ns | 197 ns | 310 ns | 269 ns | 395 ns |
| Save 64 bytes | 92 µs | 105 µs | 97 µs | 430 µs | 555 µs |
| Save 1 MiB | 3.2 ms | 3.4 ms | 3.2 ms | 13.2 ms | 12.9 ms |

Wine adds about 300 µs to any round trip on one core, so its saves say nothing of Windows.
