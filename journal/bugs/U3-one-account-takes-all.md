# U3: one account could take all of what is shared

**Found by** an earlier independent test, by a model.

**How it showed.** One read-only account's views cost an editor its session, its watches had all new ones
refused, and its connections shut out the administrator. Its staggered views could expire another's design
check.

**Cause.** Each pool refused whoever asked next, and the oldest snapshot always expired.

**Fix.** The account that uses the most for its role gives way (`core/shares`), so nothing is set aside and a
yard may use one account. The core tells the store once a second which states each account alone views. An
administrator whose own account has filled the server is refused like any other of its clients.

**Test.** `Shares.U3*` and `Guests.U3CannotHaveAnotherAccountsViewExpire` failed without the fix. The steps
for views, watches and connections pass on the real server; expiry was run only in the simulator.

**Cost.** When something has run out, an open session or watch of the greediest account may end. Choosing
looks at every session.
