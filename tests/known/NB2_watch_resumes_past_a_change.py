"""A watch lists a change or says reread, even if its session is ended just as it resumes."""

import contextlib
import socket
import threading
import time

import strake
from harness import Server, background, cli, make_objects, read, require, write
from relay import Relay


def held_command(server, *arguments):
    """Runs a command up to its request, which goes on when the result is called."""

    def carry(source, sink, way):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                if way not in turns[-1:]:
                    turns.append(way)
                if way == "up" and turns.count(way) >= 3:  # After TLS and the Hello.
                    waiting.set()
                    go.wait()
                sink.sendall(data)

    turns, waiting, go = [], threading.Event(), threading.Event()
    with socket.create_server(("127.0.0.1", 0)) as listener:
        url = server.url.replace(server.address, f"127.0.0.1:{listener.getsockname()[1]}")
        background(cli, *arguments, "--url", url)
        near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", server.port))
    far.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    background(carry, near, far, "up")
    background(carry, far, near, "down")
    require(waiting.wait(30), "the command's request")
    return go.set


def test_when_an_administrator_ends_it(apart=0.003):
    def commit(tx):
        with contextlib.suppress(strake.Error):
            tx.commit()

    server = Server()
    relay, other = Relay(server), server.connect()
    db = strake.connect(relay.url, label="screen")
    far = strake.connect(Relay(server, delay=0.15).url)
    watched, locked = make_objects(other, 2)
    watch = db.watch(watched)
    for attempt in range(1, 16):
        relay.cut.add("down")  # The change is made while the watch is cut off.
        write(other, watched, b"%d" % attempt)
        relay.reset()
        time.sleep(0.05)
        relay.cut.clear()
        require(read(db, watched) == b"%d" % attempt, "a new session")
        session = max(s["session"] for s in server.status()["sessions"] if s["label"] == "screen")
        busy = server.connect()
        wide = busy.watch([page << 32 for page in range(10_000, 200_000)])
        end_it = held_command(server, "end", session)
        holder = far.begin()
        holder.read_for_update(locked)
        tx = db.begin()
        tx.write(locked, b"1")
        waiting = tx.id()
        background(commit, tx)
        time.sleep(0.05)
        wide.close()  # With its next request, this keeps the server busy, so that messages queue.
        background(busy.revisions)
        time.sleep(0.003)
        background(other.outcome, waiting)  # So the session has an answer to part with.
        time.sleep(0.002)
        end_it()
        time.sleep(apart)
        if not watch.next(3):
            with other.begin() as later:
                later.write(watched, b"later")
                number = later.commit()
            news = watch.next(30)
            require(news, "a watch that still works")
            assert news.reread or news.changes[0].commit < number, (
                f"in attempt {attempt} it left out a change, and listed the next with no reread"
            )
        holder.close()
