#!/usr/bin/env python3
"""J5. A read-only account reads a writer's session number in the status, and asks about 2^20 ids of
that session that were never issued. Right outcome: the writer's commits go on, its own question about
an id gets a definite answer, and its session lasts. Control: the guest asks about its own session.
With --evict, the guest does so to five sessions, which are charged for it, under --memory 1GiB."""
from common import *
import strake

def body():
    server = Server("--memory", "1GiB")
    editors = [Editor(server.url) for _ in range(5 if "--evict" in sys.argv else 1)]
    for editor in editors: editor.start()
    url = server.account("guest", "read-only")
    victims = [row["session"] for row in json.loads(cli("status", "--json", "--url", url))["sessions"] if row["label"] == "editor"]
    guest = Wire(url)
    for session in [guest.session] if CONTROL else victims:
        head = guest.message(ask_outcome(guest.history, guest.epoch, session, 0))[:-8]
        for first in range(0, 2**20 + 100, 100):
            guest.socket.sendall(b"".join(u32(len(head) + 8) + head + u64(s) for s in range(first, first + 100)))
            guest.await_answers(100)
    time.sleep(1)
    try: answer = editors[0].db.outcome(editors[0].db.new_transaction_id()).outcome.name
    except strake.Error as error: answer = repr(error)
    stories = [editor.finish() for editor in editors]
    lost = sum(not editor.kept_claim for editor in editors)
    return answer == "aborted" and not lost, f"guessed ids aborted {sum(len(e.errors) for e in editors)} of {sum(e.saves for e in editors)} saves; {lost} writers lost session and claim; a writer's own question got {answer}"

main(body)
