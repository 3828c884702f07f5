"""A rehearsal that lacks `--trial` takes no live client's save, even at the original's address."""

from harness import cli, succeed
from operating import archived, restore, starts_on


def test_while_the_original_is_stopped():
    live = archived()
    succeed(restore("rehearsal"))
    if starts_on(live, "rehearsal"):
        assert cli("put", "part", "--url", live.url, input="real work").returncode != 0
