"""A save keeps its session behind a slow router, whose queue all connections share."""

import itertools

from leases import unless_the_machine_stalls

from harness import ending, make_objects, require
from relay import server_on_a_bridge, shell

SAVER = """
part, earlier_size, size = map(int, sys.argv[1:])
print()
os.system(input())
db = strake.connect(url, timeout=100)
if earlier_size:
    db.update(lambda tx: tx.write(part, os.urandom(earlier_size)))
    print()
    time.sleep(float(input()))
db.update(lambda tx: tx.write(part, os.urandom(size)))
assert db.counters().sessions == 1
"""


def saver_behind_a_router(server, n, part, link, pause):
    """With a pause, the link is fast for an earlier save, and slows down as the pause begins."""
    rate, queued_seconds = link
    earlier_size = 0 if pause is None else 3_000_000
    saver = server.python(SAVER, part, earlier_size, 15 * rate, launcher=("unshare", "--net"))
    require(saver.stdout.readline() == "\n", "a saver to start")
    shell(
        f"ip link add name router{n} arp off up type bridge",
        f"ip link add name in{n} master router{n} up type veth peer name eth0 netns {saver.pid}",
        f"ip link add name out{n} master router{n} up type veth peer name far{n}",
        f"ip link set far{n} master br0 up",
    )
    setup = f"ip addr add 10.9.0.{n + 2}/24 dev eth0; ip link set eth0 gso_max_segs 1 up"
    if earlier_size:
        print(setup, file=saver.stdin, flush=True)
        require(saver.stdout.readline() == "\n", "a save on the fast link")
    shell(f"tc qdisc add dev out{n} root tbf rate {rate}bps burst 3k limit {rate * queued_seconds}")
    print(pause if earlier_size else setup, file=saver.stdin, flush=True)
    return saver


def expect_sessions_to_last(rates, queues, pause=None):
    server = server_on_a_bridge()
    links = list(itertools.product(rates, queues))
    parts = [make_objects(server.connect(), file=f"parts {link}")[0] for link in links]
    savers = {
        link: saver_behind_a_router(server, n, parts[n], link, pause)
        for n, link in enumerate(links)
    }
    endings = {link: ending(saver, 100) for link, saver in savers.items()}
    failures = {link: output[-100:] for link, (code, output) in endings.items() if code != 0}
    assert not failures, failures


@unless_the_machine_stalls()
def test_first_saves_at_32_and_64_kbit():
    expect_sessions_to_last((4000, 8000), (2, 20))


@unless_the_machine_stalls()
def test_saves_after_a_fall_to_64_and_200_kbit_in_a_pause():
    expect_sessions_to_last((8000, 25_000), (0.5, 2, 5, 20), pause=2)


@unless_the_machine_stalls()
def test_saves_right_after_a_fall_to_256_and_400_kbit():
    expect_sessions_to_last((32_000, 50_000), (0.5, 2, 5, 20), pause=0)
