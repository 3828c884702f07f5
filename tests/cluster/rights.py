"""A limited account has the same rights whichever member serves."""

from machines import Cluster

import strake
from harness import cli, read, succeed, write


def make_block(tx, name):
    file, index = tx.create_file(name), tx.create_index(name)
    for number in range(1500):
        tx.bind(index, f"part {number}", tx.create(file, b"part"))
    return tx.create(file, bytes(200_000))


def denial(action, *arguments):
    try:
        action(*arguments)
    except strake.Denied as error:
        return str(error)
    return "it was allowed"


def test_grants_and_owners_reach_a_joiner_and_outlast_failovers():
    cluster = Cluster()
    first = cluster.begin()
    admin = strake.connect(cluster.url)
    deck, secret = (
        admin.update(lambda tx, n=name: make_block(tx, n)) for name in ("deck", "secret")
    )
    sub = strake.connect(succeed(cli("user", "add", first.folder, "sub", "--role", "limited")))
    succeed(cluster.cli("grant", "sub", "write", "deck"))
    cluster.grow(first)
    succeed(cluster.cli("grant", "sub", "write", "--index", "deck"))

    for number in range(1, 3):
        succeed(cluster.cli("grant", "sub", "write", "secret"))
        write(sub, secret, bytes(200_000 + number))
        succeed(cluster.cli("ungrant", "sub", "write", "secret"))
        cluster.await_whole()
        primary = cluster.primary()
        primary.kill()

        drawing = bytes([number]) * 200_000 * (number + 1)
        write(sub, deck, drawing)
        sub.update(lambda tx, n=number: tx.bind(tx.index("deck"), f"drawing {n}", deck))
        assert read(sub, deck) == drawing
        assert "may not read" in denial(read, sub, secret)
        assert "may not" in denial(write, sub, secret, b"mine")
        assert read(admin, secret) == bytes(200_000 + number)
        primary.start()


def test_a_grant_that_may_yet_take_effect_says_so():
    cluster = Cluster()
    cluster.form()
    primary = cluster.primary()
    strake.connect(cluster.url).update(lambda tx: tx.create_file("deck"))
    succeed(cli("user", "add", primary.folder, "sub", "--role", "limited"))
    one, other = cluster.others(primary)
    with one.frozen(), other.frozen():
        ran = cli("grant", "sub", "write", "deck", "--url", cluster.url, "--timeout", "2")
    cluster.await_whole()
    if ran.returncode == 4:  # The primary had stopped serving before the command reached it.
        assert "deck" not in succeed(cluster.cli("grants"))
    else:
        assert ran.returncode == 6 and "may yet make the change" in ran.stderr, ran
    succeed(cluster.cli("grant", "sub", "write", "deck"))
