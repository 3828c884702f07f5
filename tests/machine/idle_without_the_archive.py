"""A run without the archive that saves nothing leaves a restore whole."""

from operating import archived, restore, unrecognised


def test_after_a_run_with_no_commit():
    server = archived()
    server.stop()
    with unrecognised(server):
        server.start()
        server.stop()
    assert (done := restore("restored")).returncode == 0, f"{done.returncode}: {done.stderr}"
