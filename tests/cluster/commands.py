"""`strake cluster`, as an operator uses it."""

import os
import signal
from pathlib import Path

from machines import PORT, Cluster, Counting, runtime_directory, take_own_network

import harness
import strake
from harness import HANG_TIME, Server, attempt, cli, make_objects, read, succeed, within
from operating import serve_instead
from server import patiently


def test_a_database_becomes_a_cluster_on_one_machine():
    os.environ["RUNTIME_DIRECTORY"] = str(runtime_directory())
    take_own_network()  # So that its ports are free.
    single = Server(folder=Path("yard"))
    succeed(single.cli("put", "part", input="steel"))
    assert cli("cluster", "start", "yard").returncode == 16
    single.stop()
    try:
        succeed(cli("cluster", "start", "yard", "--port", PORT + 100, "--memory", "256MiB"))
        os.environ["STRAKE_URL"] = succeed(cli("user", "add", "yard", "ann"))
        succeed(cli("cluster", "switchover", "yard", "--to", "server-1"))
        os.kill(int(Path("yard/server-1.pid").read_text()), signal.SIGKILL)
        succeed(attempt("flock", "yard/server-1.pid", "rm", "-r", "yard/server-1"))
        assert succeed(cli("get", "part")) == "steel"
        succeed(cli("cluster", "start", "yard"))
        succeed(cli("cluster", "stop", "yard"))
        assert cli("cluster", "start", "yard", "--port", PORT).returncode == 2
        succeed(cli("cluster", "start", "yard"))
        assert succeed(cli("get", "part")) == "steel"
    finally:
        cli("cluster", "stop", "yard")  # They are outside the test's process group.


def test_mistakes_are_refused_and_change_nothing():
    cluster = Cluster().form()
    first = cluster.machines[0]
    free = ["--address", f"{first.host}:{PORT + 10}"]
    assert cli("cluster", "init", first.folder, *free).returncode == 15
    assert cli("cluster", "init", "new", "--address", first.address).returncode == 17
    assert cli("cluster", "init", "new", "--address", "127.0.0.1:65535").returncode == 2
    assert "etcd-server" in cli("cluster", "init", "new", *free, env={"PATH": "/none"}).stderr
    for command, code in [
        (["join", "new", *free], 2),
        (["join", first.folder, *free], 15),
        (["join", "new", "--address", first.address], 9),
        (["replace", first.name, "new", *free], 2),
        (["replace", "server-9", "new", *free], 3),
    ]:
        invited = "--invitation", first.invite(), "--timeout", HANG_TIME / 2
        assert cli("cluster", *command, *invited).returncode == code, command
    assert cluster.cli("cluster", "switchover", "--to", "server-9").returncode == 3
    # During a takeover it is no mistake.
    assert within(HANG_TIME, lambda: cluster.try_vouch().returncode == 2)
    assert not Path("new").exists()
    cluster.await_status(lambda status: not status["problems"])


def test_a_standby_reports_the_cluster_in_its_metrics_and_health():
    cluster = Cluster().form()
    _, standby, other = cluster.roles()
    assert within(HANG_TIME, lambda: "\nstrake_cluster_members 3\n" in standby.fetch("/metrics"))
    other.kill()
    cluster.await_problem(other.name)
    assert within(HANG_TIME, lambda: f"{other.name} is out of sync" in standby.fetch("/health"))


def test_a_cluster_goes_back_to_one_server_under_its_clients():
    cluster = Cluster().form()
    counting = Counting(cluster.url)
    primary = cluster.dissolve()
    assert cli("serve", cluster.others(primary)[0].folder).returncode == 15
    primary.flags = ["--listen", primary.address]
    primary.start()
    counting.audit()
    cluster.put("part", "by the same URL")
    assert primary.etcd() is None


def cluster_with_a_stored_page():
    cluster = Cluster()
    single = Server()
    succeed(single.cli("put", "part", input="steel, 12 mm"))
    succeed(single.cli("backup", "backup"))
    succeed(cli("restore", "backup", cluster.machines[0].folder))  # Into the page file.
    return cluster.form()


def rot_page(machine):
    with (machine.folder / "pages/images").open("r+b") as images:
        images.seek(images.read().index(b"steel, 12 mm"))
        images.write(b"rust")
        images.flush()
        os.fsync(images)


def test_a_damaged_folder_is_forced_only_on_request():
    cluster = cluster_with_a_stored_page()
    for machine in cluster.machines:
        machine.kill()
    rot_page(damaged := cluster.machines[0])
    assert cli("cluster", "force", damaged.folder).returncode == 12
    succeed(cli("cluster", "force", damaged.folder, "--anyway"))


def test_dissolving_first_mends_the_folder_that_stays():
    cluster = cluster_with_a_stored_page()
    rot_page(cluster.primary())
    verified = cli("verify", cluster.dissolve().folder)
    assert verified.returncode == 0, verified.stderr


def test_a_dissolved_folder_can_be_copied_with_its_links_followed():
    cluster = Cluster()
    cluster.begin()
    survivor = cluster.dissolve(*cluster.machines[1:])
    succeed(harness.attempt("cp", "-aL", survivor.folder, "copy"))


def test_a_dissolved_cluster_is_not_replaced_by_its_earlier_restores():
    cluster = Cluster()
    cluster.begin()
    succeed(cluster.cli("backup", "backup"))
    succeed(cli("restore", "backup", "trial"))
    cluster_generation, _ = harness.lineage(cluster.machines[0].folder)
    survivor = cluster.dissolve(*cluster.machines[1:])
    live, listed = harness.lineage(survivor.folder)
    assert cluster_generation in listed
    assert live not in harness.lineage("trial")[1]

    survivor.flags = ["--listen", survivor.address]
    survivor.start()
    db = patiently(lambda: cluster.connect(timeout=10))
    [part] = make_objects(cluster.connect(), data=b"confirmed")
    assert patiently(lambda: read(db, part)) == b"confirmed"
    survivor.stop()
    dissolved, survivor.folder = survivor.folder, Path("trial").resolve()
    refused = cli("serve", survivor.folder, *survivor.flags, "--memory", "256MiB")
    assert refused.returncode == 19, refused.stderr

    def passes_it_over():
        try:
            make_objects(db, file="astray")
        except strake.Unavailable as error:
            return f"--replaces {live:016x}" in str(error)
        raise AssertionError("a client of the dissolved cluster has followed the restore")

    harness.another_machine()
    survivor.start()
    assert within(HANG_TIME, passes_it_over)
    survivor.stop()
    survivor.folder = dissolved
    harness.another_machine()
    survivor.start()
    assert patiently(lambda: read(db, part)) == b"confirmed"


def test_a_dissolved_cluster_replaces_a_restore_that_this_machine_has_served():
    cluster = Cluster()
    cluster.begin()
    succeed(cluster.cli("backup", "backup"))
    succeed(cli("restore", "backup", "trial"))
    stray = Server()
    serve_instead(stray, "trial")
    stray.stop()
    survivor = cluster.dissolve(*cluster.machines[1:])
    assert harness.lineage("trial")[0] in harness.lineage(survivor.folder)[1]


def test_dissolving_names_the_standby_that_it_could_not_stop():
    cluster = Cluster().form()
    _, standby, _ = cluster.roles()
    with standby.frozen():
        cluster.await_problem(standby.name)
        assert cli("cluster", "dissolve", standby.folder).returncode == 2
        cluster.dissolve(standby)
    assert f"{standby.name} did not answer" in cluster.said


def test_the_machines_openssl_settings_do_not_matter():
    Path("openssl.cnf").write_text(
        "openssl_conf = all\n[all]\nalg_section = algorithms\nssl_conf = ssl\n"
        "[algorithms]\ndefault_properties = fips=yes\n[ssl]\nsystem_default = system\n"
        "[system]\nSignatureAlgorithms = ECDSA+SHA384\nCipherString = DEFAULT@SECLEVEL=4\n"
    )
    cluster = Cluster()
    for machine in cluster.machines:
        machine.launcher = ["env", f"OPENSSL_CONF={Path('openssl.cnf').resolve()}"]
    cluster.form().put("part", "steel")
    assert cluster.get("part") == "steel"
