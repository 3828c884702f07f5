"""A restore that is given the archive hands out no id of a history that it discards."""

from pathlib import Path

from harness import Fault, make_objects, read, succeed
from operating import archived, restore, restore_short, serve_instead


def test_two_restores_draw_alike():
    server, unlucky = archived(), Fault("same-luck").begin().launcher

    def create_after_a_restore(name, restoring):
        server.stop()
        restoring(name, launcher=unlucky)
        server.launcher = unlucky
        serve_instead(server, name, "--archive", Path("archive").resolve())
        with server.connect() as db:
            return make_objects(db, data=name.encode())[0]

    discarded = create_after_a_restore("first", lambda *it, **how: succeed(restore(*it, **how)))
    create_after_a_restore("second", restore_short)
    assert (found := read(server.connect(), discarded)) is None, f"the old id names {found}"
