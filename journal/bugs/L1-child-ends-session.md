# L1: a forked child ended its parent's session

**Found by** an earlier independent test, by a model.

**How it showed.** In C++, a child that ran destructors or used the `Database` ended its parent's session, claim and
view.

**Cause.** The child spoke on the socket that it shared. Only the Python package had a guard.

**Fix.** Every client's mutex is held across a fork. In the child the client loses its session without a word, fails its
transactions with `Misuse`, and never touches its link.

**Tests.** The three `Fork.L1...` tests run the steps against a real server. `L1AChildsUseIsMisuse` was run before the
fix, and failed.

**Cost.** A fork takes each connection's mutex. The child leaks the link, and keeps its copy of the socket open.
