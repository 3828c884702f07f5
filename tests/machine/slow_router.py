"""A first save keeps its session behind a slow router, whose queue all connections share."""

import itertools

from leases import unless_the_machine_stalls

from harness import ending, make_objects, require
from relay import server_on_a_bridge, shell

SAVER = """
print()
os.system(input())
db = strake.connect(url, timeout=100)
db.update(lambda tx: tx.write(int(sys.argv[1]), os.urandom(int(sys.argv[2]))))
assert db.counters().sessions == 1
"""


def saver_behind_a_router(server, n, part, rate, queued_seconds):
    saver = server.python(SAVER, part, 15 * rate, launcher=("unshare", "--net"))
    require(saver.stdout.readline() == "\n", "a saver to start")
    shell(
        f"ip link add name router{n} arp off up type bridge",
        f"ip link add name in{n} master router{n} up type veth peer name eth0 netns {saver.pid}",
        f"ip link add name out{n} master router{n} up type veth peer name far{n}",
        f"ip link set far{n} master br0 up",
        f"tc qdisc add dev out{n} root tbf rate {rate}bps burst 3k limit {rate * queued_seconds}",
    )
    setup = f"ip addr add 10.9.0.{n + 2}/24 dev eth0; ip link set eth0 gso_max_segs 1 up"
    print(setup, file=saver.stdin, flush=True)
    return saver


@unless_the_machine_stalls()
def test_first_saves_at_32_and_64_kbit():
    server = server_on_a_bridge()
    links = list(itertools.product((4000, 8000), (2, 20)))
    parts = make_objects(server.connect(), len(links))
    savers = [saver_behind_a_router(server, n, parts[n], *link) for n, link in enumerate(links)]
    for link, saver in zip(links, savers, strict=True):
        code, output = ending(saver, 100)
        assert code == 0, (link, output[-200:])
