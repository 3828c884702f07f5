"""The current data, copied over a superseded folder and adopted, is served."""

import shutil

from harness import attempt, cli, require, succeed
from operating import archived, replace_by_a_restore, starts_on


def test_as_the_manual_says():
    server = archived()
    earlier = replace_by_a_restore(server)
    require(not starts_on(server, earlier, *server.flags), "the earlier folder to be refused")
    for part in "log", "pages", "state":
        shutil.rmtree(earlier / part)
    succeed(attempt("cp", "-aLT", "new", earlier))
    succeed(cli("adopt", earlier, "--current"))
    server.start()
