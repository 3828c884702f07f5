# CA11b: any account that could write could set pages aside, or give them up

**Found by** an independent test, by a model, before any release had it.

**How it showed.** `strake lost --give-up` from a read-write account destroyed what the administrator had set aside. By reading, such an account
could also set aside any page number, any number of times. Each order stays in memory and in every checkpoint.

**Cause.** The orders are ordinary redo, which the server did not look at.

**Fix.** A commit with such an order needs an administrator, and may name only pages that were handed out.

**Tests.** `Machine.put_back.only_by_an_administrator` fails without the fix. `SetAside.OnlyPagesThatWereHandedOutCanBe` covers the page numbers.
