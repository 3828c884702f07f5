"""A client connects although each lookup of a name takes 5.5 s."""

from harness import Fault, Server, cli


def test_dead_first_name_server():
    url = Server().url.replace("127.0.0.1", "localhost")
    slow = Fault("slow-lookup").begin()
    done = cli("status", "--url", url, launcher=slow.launcher)
    assert done.returncode == 0, done.stderr
