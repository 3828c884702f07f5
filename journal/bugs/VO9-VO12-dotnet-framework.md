# Two faults on .NET Framework

**Found by** an independent test by a model, on Mono and with the C# compiler.

| | How it showed | Cause | Fix |
|---|---|---|---|
| VO9 | `Thread.Abort` in a callback left its update open, and the thread's next update of that object got `MisuseException` | The runtime throws an abort again at the end of each `catch`, so it unwound through the library | The callback resets the abort, returns a code, and aborts the thread again once the library has returned |
| VO12 | `using (new CancellationScope(token))` did not compile in C# 7.3 | That version cannot dispose a `ref struct` | It is a plain `IDisposable` struct, in both builds, since a library that is compiled against one may run on the other. The compiler no longer forbids an `await` inside it, so ending it on another thread throws |

An independent test by a model then found that a pool thread which had left a scope at an `await` stayed cancelled for good (WD3). An `AsyncLocal` now tells each thread when it leaves one.
`CancellationTests.AThreadThatLeavesAScopeAtAnAwaitNoLongerObeysIt` fails without that.

**Tests.** `CallbackTests.AbortingTheThreadEndsItsUpdate` and `CancellationTests.AScopeThatAnotherThreadEndsSaysSoAndCancelsNothing`. Without their fixes the first fails on Mono, and the second does not compile. .NET Framework itself was not run.
