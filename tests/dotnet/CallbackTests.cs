using System.Reflection;

// An update commits only if the whole of its callback has run, on a live transaction.
internal sealed class CallbackTests : Fixture
{
    public void AnAsyncCallbackIsRefused()
    {
        Throws<ArgumentException>(() => db.Update(async tx =>
        {
            tx.Write(part, "half");
            await Task.Yield();
        }));
        Equal("steel", TextOf(part));
    }

    public void AnAsyncActionIsRefusedBeforeItStarts()
    {
        bool started = false;
        Action<View> body = async view =>
        {
            started = true;
            (view as Transaction)?.Write(part, "half");
            await Task.Yield();
        };
        Throws<ArgumentException>(() => db.Update(body));
        Throws<ArgumentException>(() => db.View(body));
        Equal((false, "steel"), (started, TextOf(part)));
    }

    public void AnAsyncVoidMethodFailsTheUpdateThatCallsIt()
    {
        async void Edit(Transaction tx)
        {
            tx.Write(part, "half");
            await Task.Yield();
        }
        Throws<ArgumentException>(() => db.Update(tx => Edit(tx)));
        Throws<ArgumentException>(() => db.Update(tx =>
        {
            tx.Write(part, "half");
            try
            {
                Edit(tx);
            }
            catch (ArgumentException)
            {
            }
        }));
        Equal("steel", TextOf(part));
    }

    public void AResultThatHasYetToRunIsRefused()
    {
        async Task Later(Transaction tx)
        {
            tx.Write(part, "half");
            await Task.Yield();
        }
        IEnumerable<ObjectId> Lazily(Transaction tx)
        {
            yield return tx.Create(file, "never");
        }
        Throws<ArgumentException>(() => db.Update<object>(Later));
        Throws<ArgumentException>(() => db.Update(Lazily));
        Throws<ArgumentException>(() => db.Update(tx =>
        {
            tx.Write(part, "half");
            return Lazily(tx);
        }));
        Equal("steel", TextOf(part));
        Equal(1, db.Update<IEnumerable<ObjectId>>(tx => Lazily(tx).ToList()).Count());
    }

    public void TheThreadsContextStillGetsWhatIsPostedToIt()
    {
        async void Show() => await Task.Yield();
        async Task Load() => await Task.Yield();
        var window = new CountingContext();
        Finish(Start(() =>
        {
            SynchronizationContext.SetSynchronizationContext(window);
            db.View(_ => Show());
            db.Update(tx =>
            {
                Finish(Load());
                tx.Write(part, "loaded");
            });
            True(ReferenceEquals(window, SynchronizationContext.Current));
        }));
        Equal((1, 2, "loaded"), (window.Started, window.Posted, TextOf(part)));
    }

    public void AnUpdateWhoseCallbackDisposesItSavesNothing()
    {
        Throws<MisuseException>(() => db.Update(tx =>
        {
            using (tx) tx.Write(part, "dropped");
        }));
        Equal("steel", db.View(view =>
        {
            using (view) return view.Read(part).ToString();
        }));
    }

    public void AnotherThreadsDoubtDoesNotPassForTheUpdates()
    {
        TransactionId inner = db.NewTransactionId();
        OutcomeUnknownException doubt = DoubtAbout(inner);
        Task failed = Start(() => throw doubt);
        foreach (Action wait in new Action[] { () => failed.GetAwaiter().GetResult(), failed.Wait })
        {
            MisuseException misuse = Throws<MisuseException>(() => db.Update(tx =>
            {
                tx.Write(part, "lost");
                wait();
            }));
            True(misuse.Message.Contains(inner.ToString()));
            True(ReferenceEquals(doubt, misuse.GetBaseException()));
            Equal("steel", TextOf(part));
        }
        Throws<OutcomeUnknownException>(() => db.View(_ => failed.GetAwaiter().GetResult()));
    }

#if NETFRAMEWORK
    public void AbortingTheThreadEndsItsUpdate()
    {
        string? after = null;
        var thread = new Thread(() =>
        {
            try
            {
                db.Update(tx =>
                {
                    tx.ReadForUpdate(part);
                    tx.Write(part, "lost");
                    Thread.CurrentThread.Abort("state");
                });
            }
            catch (ThreadAbortException abort)
            {
                var state = (string)abort.ExceptionState;
                Thread.ResetAbort();
                try
                {
                    db.Update(tx => tx.Write(part, $"{tx.ReadForUpdate(part).ToString()} {state}"));
                    after = TextOf(part);
                }
                catch (MisuseException misuse)
                {
                    after = misuse.Message;
                }
            }
        });
        thread.Start();
        True(thread.Join(HangTime));
        Equal("steel state", after);
    }

    public void AbortingAReaderAtAnyPointLetsItsViewEnd()
    {
        db.Update(tx => tx.Write(part, Bytes.Of(1L)));
        for (int round = 0; round < 100; round++)
        {
            using var reading = new ManualResetEventSlim();
            var thread = new Thread(() =>
            {
                using View view = db.BeginView();
                Bytes bytes = view.Read(part);
                for (int i = 0; ; i += (int)bytes.Read<long>())
                {
                    if (i == 1000) reading.Set();
                }
            })
            { IsBackground = true };
            thread.Start();
            True(reading.Wait(HangTime));
            thread.Abort();
            True(thread.Join(HangTime));
        }
    }
#endif

    // A real one takes a server that stops in the middle of a commit.
    private static OutcomeUnknownException DoubtAbout(TransactionId id)
    {
        ConstructorInfo make = typeof(OutcomeUnknownException).GetConstructors(BindingFlags.NonPublic | BindingFlags.Instance).Single();
        Type failure = make.GetParameters()[0].ParameterType;
        object code = Enum.Parse(failure.GetProperty("Code")!.PropertyType, "OutcomeUnknown");
        return (OutcomeUnknownException)make.Invoke([Activator.CreateInstance(failure, code, false, "in doubt", null), id.ToString()]);
    }

    private sealed class CountingContext : SynchronizationContext
    {
        public int Started, Posted;

        public override void OperationStarted() => Started++;

        public override void Post(SendOrPostCallback action, object? state)
        {
            Posted++;
            base.Post(action, state);
        }
    }
}
