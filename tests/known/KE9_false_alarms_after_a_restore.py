"""A restore costs clients neither their unchanged claims nor their URL."""

from machines import Cluster

from harness import Fault, Server, cli, make_objects, read, succeed, write
from operating import serve_instead


def test_claim_of_an_unchanged_large_object():
    server = Server()
    db = server.connect()
    [mesh] = make_objects(db, data=bytes(3000))
    with db.claim(mesh):
        read(db, mesh)
        succeed(server.cli("backup", "backup"))
        succeed(cli("restore", "backup", "restored"))
        serve_instead(server, "restored")
        write(db, mesh, b"edited")


def test_restoring_machine_has_a_slow_clock():
    cluster = Cluster().form()
    cluster.put("part", "saved")
    succeed(cluster.cli("backup", "backup"))
    for machine in cluster.machines:
        machine.kill()
        machine.empty()
    first, last_year = cluster.machines[0], Fault("wrong-date", -365).begin().launcher
    succeed(cli("restore", "backup", first.folder, launcher=last_year))
    first.serve_alone()
    done = cluster.cli("get", "part", timeout=5)
    assert done.stdout == "saved", done.stderr
