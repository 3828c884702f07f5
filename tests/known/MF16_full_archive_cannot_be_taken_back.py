"""A full archive does not keep an operator from going back to the folder from before a restore."""

from harness import cli, fill, mount, require, succeed
from operating import archived, replace_by_a_restore, starts_on


def test_with_adopt():
    disk = mount("archive", "-t", "tmpfs", "-o", "size=128m", "small")
    server = archived()
    earlier = replace_by_a_restore(server)
    require(not starts_on(server, earlier, *server.flags), "the folder to be refused")
    fill(disk)
    adopted = cli("adopt", earlier, "--current")
    assert adopted.returncode == 0, adopted.stderr
    server.start()
    assert succeed(server.cli("get", "part")) == "old"
