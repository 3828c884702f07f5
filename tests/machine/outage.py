"""An outage of the pages' disk has no sound page listed as damaged."""

from harness import HANG_TIME, MIB, Fault, Server, make_objects, read, require, within, write


def test_status():
    outage = Fault("bad-read", "pages/images")
    server = Server(memory="16MiB", launcher=outage.launcher)
    db = server.connect(timeout=HANG_TIME)
    edited = make_objects(db, 4000, bytes(1700))[::40]
    for one in edited:
        read(db, one)
    filler = server.connect(timeout=HANG_TIME)
    for i in range(24):  # More than its memory.
        make_objects(filler, 2000, bytes(1700), f"filler {i}")

    outage.begin()
    for one in edited:
        write(db, one, b"1" * 1700)
    commit = server.status()["commit"]

    def folded():
        make_objects(db, 1, bytes(MIB), f"filler after {server.status()['commit']}")
        return server.status()["store"]["checkpoint"] >= commit

    require(within(HANG_TIME, folded), "the edits to be folded")
    problems = server.status()["problems"]
    assert problems == [], problems
