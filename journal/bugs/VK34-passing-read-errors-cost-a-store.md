# VK34: two passing read errors cost a member its store

**Found by** the simulator: seeds 95139905 and 310032184 with `--cluster`, and 95128197 with `--archive` too, on 0.5.0.

**How it showed.** A start failed to read the journal, and so did its one retry. The member called that damage, and took a whole copy. If that struck two members at a cold start, nobody served until one was restarted.

**Cause.** A store that had failed to open was never tried again.

**Fix.** After such read errors the member opens its store again, after 1 s and then at doubling intervals of up to 32 s, while no copy is under way. It asks for a copy only if the first of those fails too.
The seeds' checker now allows a doubt that injected errors caused, but only one that ends when the store opens.

**Tests.** `PassingReadErrors.*`, which fail without the fix.

**Cost.** A journal with a bad sector is replaced 2 s later.
