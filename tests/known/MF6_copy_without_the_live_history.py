"""A copy of an archive that lacks the live history's folder does not verify."""

import shutil
from pathlib import Path

from harness import cli
from operating import archived, replace_by_a_restore


def test_after_a_restore():
    server = archived()
    [discarded] = Path("archive").glob("[0-9a-f]*")
    replace_by_a_restore(server)
    shutil.copytree(discarded, Path("copy", discarded.name))
    done = cli("verify", "copy")
    assert done.returncode or done.stderr, done.stdout
