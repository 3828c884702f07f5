"""A URL that was printed after one restore works after the next."""

from pathlib import Path

from harness import cli, succeed
from operating import archived, restore, serve_instead


def test_of_the_same_backup():
    server, urls = archived(), []
    for folder in "first", "second":
        server.stop()
        succeed(restore(folder))
        serve_instead(server, folder, "--archive", Path("archive").resolve())
        urls.append(succeed(cli("url", folder)))
        done = cli("get", "part", "--url", urls[0])
        assert done.returncode == 0, f"after the {folder} restore: {done.stderr}"
