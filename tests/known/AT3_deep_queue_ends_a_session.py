"""A reader keeps its session, and so any claims, behind a slow router with a long queue."""

from harness import ending, make_objects, require
from relay import server_on_a_bridge, shell

READERS, BYTES_A_SECOND, QUEUED_SECONDS = 48, 16_000, 6
READER = """
print()
os.system(input())
db = strake.connect(url)
claims = [db.claim(int(each)) for each in sys.argv[2:]]
db.begin_view().read(int(sys.argv[1]))
"""


def reader_behind_a_router(server, number, part, claimed):
    reader = server.python(READER, part, *claimed, launcher=("unshare", "--net"))
    require(reader.stdout.readline() == "\n", "a reader to start")
    link, queue = f"to{number}", BYTES_A_SECOND * QUEUED_SECONDS
    shell(
        f"ip link add name {link} type veth peer name eth0 netns {reader.pid}",
        f"ip link set {link} master br0 gso_max_segs 1 up",
        f"tc qdisc add dev {link} root tbf rate {BYTES_A_SECOND}bps burst 3k limit {queue}",
    )
    setup = f"ip addr add 10.9.0.{number + 2}/24 dev eth0; ip link set eth0 up"
    print(setup, file=reader.stdin, flush=True)
    return reader


def test_readers_with_and_without_claims():
    server = server_on_a_bridge()
    [part] = make_objects(server.connect(), 1, bytes(60 * BYTES_A_SECOND))
    own = make_objects(server.connect(), READERS, file="claimed")
    readers = [
        reader_behind_a_router(server, number, part, [own[number]] if number % 2 else [])
        for number in range(READERS)
    ]
    for reader in readers:
        code, output = ending(reader, 100)
        assert code == 0, output[-200:]
