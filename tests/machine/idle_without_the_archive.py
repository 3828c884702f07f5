"""A run without the archive that saves nothing leaves a restore whole."""

from operating import archived, restore, serve_instead


def test_after_a_run_with_no_commit(with_archive=False):
    server = archived()
    serve_instead(server, server.folder, *(server.flags if with_archive else ()))
    server.stop()
    assert (done := restore("restored")).returncode == 0, f"{done.returncode}: {done.stderr}"
