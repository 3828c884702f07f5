#!/usr/bin/env python3
"""A READ-ONLY account commits empty transactions, with ids that count down in twos, for 40 s. Then it is
revoked and the server restarted. Right outcome: it cannot add to the log, or at least slows neither
an editor nor the restart. Control: its ids count up by one."""
from common import *

def body():
    server = Server()
    editor = Editor(server.url); editor.start()
    guest = Wire(server.account("guest", "read-only"))
    flood = os.fork()
    if flood == 0:
        until, key = time.time() + 40, 0
        while time.time() < until:
            frames = [guest.message(commit(k, k if CONTROL else 2**40 - 2 * k), begun=[begin(k)]) for k in range(key + 1, key + 3001)]
            guest.socket.sendall(b"".join(u32(len(f)) + f for f in frames)); key += 3000
            guest.await_answers(len(frames))
        os._exit(0)
    os.waitpid(flood, 0)
    story = editor.finish()
    cli("user", "revoke", server.dir, "guest")
    taken = server.status()["commit"] - editor.saves
    server.kill(); began = time.time(); server.start(); restart = time.time() - began
    return editor.gap < 1 and restart < 5, f"the guest made {taken} commits; {story}; the restart took {restart:.1f} s"

main(body)
